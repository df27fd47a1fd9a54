// Checks each outcome, then trades until its input ends. Prints how many trades of each kind.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pairkv"
)

const (
	workerCount   = 4
	moveScript    = "redis.call('DECRBY', KEYS[1], ARGV[1]) return redis.call('INCRBY', KEYS[2], ARGV[1])"
	failingScript = "redis.call('DEL', KEYS[1]) return redis.error_reply(ARGV[1])"
)

type command = pairkv.Command

func expectText(expected string, actual ...any) {
	if text := strings.TrimSpace(fmt.Sprintln(actual...)); !strings.Contains(text, expected) {
		log.Panicf("expected %q, got %q", expected, text)
	}
}

func checkOutcomes(ctx context.Context, client *pairkv.Client) {
	token := pairkv.Token{ID: "go:order", IssueTime: time.Now(), Retention: time.Hour}
	outcome, err := client.GetOutcome(ctx, token)
	expectText("NOTFOUND <nil>", outcome, err)
	for sendIndex := 0; sendIndex < 2; sendIndex++ {
		result, err := client.CommitWithToken(ctx, token, command{"INCRBY", "go:}\xff", 5})
		expectText("committed [5] <nil>", result.Outcome, result.Replies, err)
	}
	outcome, err = client.GetOutcome(ctx, token)
	expectText("COMMITTED <nil>", outcome, err)
	failure, err := client.Commit(ctx, command{"CHECK", "go:absent", "EXISTS"}, command{"DEL", "go:}\xff"})
	expectText("check_failed <nil>", failure.Outcome, err)
	outcome, err = client.GetOutcome(ctx, failure.Token)
	expectText("FAILED <nil>", outcome, err)
	replies, err := client.Read(ctx, command{"GET", "go:}\xff"}, command{"GET", "go:absent"})
	expectText("[[53] <nil>] <nil>", replies, err)
	_, err = client.Commit(ctx, command{"INCRBY", "go:absent"})
	expectText("wrong number of arguments", err)
	futureToken := pairkv.Token{ID: "go:future", IssueTime: time.UnixMilli(4e12)}
	failure, err = client.CommitWithToken(ctx, futureToken, command{"DEL", "go:absent"})
	expectText("unknown UNKNOWN the token's ISSUED time", failure.Outcome, failure.Message, err)
}

func makeCall(source string, argument any, keys ...string) pairkv.ScriptCall {
	return pairkv.ScriptCall{Source: source, Keys: keys, Arguments: []any{argument}}
}

func checkScripts(ctx context.Context, client *pairkv.Client) {
	token := pairkv.NewToken("go:to")
	for sendIndex := 0; sendIndex < 2; sendIndex++ {
		result, err := client.RunScriptWithToken(ctx, token, makeCall(moveScript, 5, "go:from", "go:to"))
		expectText("committed [5] <nil>", result.Outcome, result.Replies, err)
	}
	failure, err := client.RunScript(ctx, makeCall(failingScript, "CHECKFAILED no coins", "go:to"))
	expectText("check_failed CHECKFAILED no coins <nil>", failure.Outcome, failure.Message, err)
	for _, url := range os.Args[1:] {
		_, err = pairkv.NewClient(url).RunScript(ctx, makeCall(failingScript, "BROKEN rule", "go:to"))
		expectText("BROKEN rule", err)
	}
	replies, err := client.Read(ctx, command{"GET", "go:to"})
	expectText("[[53]] <nil>", replies, err)
}

func moveCoin(values [][]byte) (map[string][]byte, error) {
	payer, _ := strconv.Atoi(string(values[0]))
	payee, _ := strconv.Atoi(string(values[1]))
	return map[string][]byte{
		"go:payer": []byte(strconv.Itoa(payer - 1)),
		"go:payee": []byte(strconv.Itoa(payee + 1)),
	}, nil
}

func main() {
	client := pairkv.NewClient(os.Args[1])
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	checkOutcomes(ctx, client)
	checkScripts(ctx, client)
	var isDone atomic.Bool
	var commitCount atomic.Int64
	var workers sync.WaitGroup
	for index := 0; index < workerCount; index++ {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for ; !isDone.Load(); commitCount.Add(1) {
				trade, err := client.Commit(ctx, command{"DECR", "go:buyer"}, command{"INCR", "go:seller"})
				expectText("committed <nil>", trade.Outcome, err)
				update, err := client.Update(ctx, []string{"go:payer", "go:payee"}, moveCoin)
				expectText("committed <nil>", update.Outcome, err)
				script, err := client.RunScript(ctx, makeCall(moveScript, 1, "go:donor", "go:bank"))
				expectText("committed <nil>", script.Outcome, err)
			}
		}()
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	isDone.Store(true)
	workers.Wait()
	fmt.Println(commitCount.Load())
}
