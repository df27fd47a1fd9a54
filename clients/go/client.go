// Package pairkv is a client of pairkv whose writes apply at most once. See docs/client-packages.md.
package pairkv

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gomodule/redigo/redis"
)

const (
	defaultTimeout         = 10 * time.Second
	socketTimeout          = 5 * time.Second // Above the server's reply timeout.
	minBackoff             = 2 * time.Millisecond
	maxBackoff             = 250 * time.Millisecond
	maxIdleConnectionCount = 64
	issueTimeErrorPrefix   = "UNKNOWN the token" // Too old, or in the future. No resend helps.
)

// Command is a command's name and its arguments.
type Command []any

// Outcome says whether a write has applied.
type Outcome string

const (
	Committed   Outcome = "committed"
	CheckFailed Outcome = "check_failed" // Not applied.
	Conflict    Outcome = "conflict"     // Not applied, and final for its token.
	Unknown     Outcome = "unknown"      // It may have applied, or may still apply.
	refused     Outcome = ""             // A resend would get the same error.
)

// TokenOutcome is what the cluster has stored for a token.
type TokenOutcome string

const (
	TokenCommitted TokenOutcome = "COMMITTED"
	TokenFailed    TokenOutcome = "FAILED"
	TokenNotFound  TokenOutcome = "NOTFOUND" // No send has ended so far. One may still apply.
)

// ErrUnavailable means that a read got no answer within the timeout.
var ErrUnavailable = errors.New("pairkv is unavailable")

// Result is the end of a write. A call that returns an error instead has applied nothing.
type Result struct {
	Outcome Outcome
	Token   Token
	Replies []any // One for each command, if committed. redigo's helpers convert them.
	Message string
}

// Client is a pool of connections to a gateway or a node. Goroutines may share it. No send of a call
// starts after the end of its context, or after 10 s if that has no deadline.
type Client struct {
	pool *redis.Pool
	// When a connection last broke. Those that were idle then have probably broken too.
	failureTime atomic.Pointer[time.Time]
}

// NewClient connects to url, such as "redis://127.0.0.1:7379", on first use.
func NewClient(url string, options ...redis.DialOption) *Client {
	options = append([]redis.DialOption{
		redis.DialConnectTimeout(socketTimeout),
		redis.DialReadTimeout(socketTimeout),
		redis.DialWriteTimeout(socketTimeout),
	}, options...)
	dial := func() (redis.Conn, error) {
		connection, err := redis.DialURL(url, options...)
		if err != nil {
			return nil, err
		}
		// Otherwise one call's unknown write would delay the next user's writes of other keys.
		if _, err := connection.Do("CLIENT", "ORDERING", "KEY"); err != nil {
			connection.Close()
			return nil, err
		}
		return connection, nil
	}
	client := &Client{pool: &redis.Pool{MaxIdle: maxIdleConnectionCount, Dial: dial}}
	client.pool.TestOnBorrow = func(_ redis.Conn, idleSince time.Time) error {
		if failureTime := client.failureTime.Load(); failureTime != nil && failureTime.After(idleSince) {
			return ErrUnavailable
		}
		return nil
	}
	return client
}

// Close closes the connections.
func (client *Client) Close() error { return client.pool.Close() }

// Read returns the replies of commands, which see one instant.
func (client *Client) Read(ctx context.Context, commands ...Command) ([]any, error) {
	return repeatRead(ctx, func() ([]any, error) { return client.sendBlock(commands) })
}

// GetOutcome says how the write of token has ended, without sending it.
func (client *Client) GetOutcome(ctx context.Context, token Token) (TokenOutcome, error) {
	return repeatRead(ctx, func() (TokenOutcome, error) {
		connection := client.pool.Get()
		defer client.releaseConnection(connection)
		reply, err := redis.String(connection.Do("TXN.RESULT", token.listArguments()...))
		return TokenOutcome(reply), err
	})
}

// Commit applies all of commands or none. It retries a conflict with a new token.
func (client *Client) Commit(ctx context.Context, commands ...Command) (Result, error) {
	return retryConflicts(ctx, func(ctx context.Context) (Result, error) {
		return client.CommitWithToken(ctx, NewToken(findFirstKey(commands)), commands...)
	})
}

func retryConflicts(
	ctx context.Context, commit func(context.Context) (Result, error),
) (result Result, err error) {
	repeatSends(ctx, func(ctx context.Context, _ int) bool {
		result, err = commit(ctx)
		return result.Outcome != Conflict
	})
	return result, err
}

// CommitWithToken applies all of commands or none, or returns the first result of token.
func (client *Client) CommitWithToken(
	ctx context.Context, token Token, commands ...Command,
) (Result, error) {
	block := append([]Command{append(Command{"TXN.ID"}, token.listArguments()...)}, commands...)
	return client.sendUntilKnown(ctx, token, func() ([]any, error) {
		replies, err := client.sendBlock(block)
		if err != nil {
			return nil, err
		}
		return replies[1:], nil
	})
}

func (client *Client) hasFailed(ctx context.Context, token Token) bool {
	outcome, err := client.GetOutcome(ctx, token)
	return err == nil && outcome == TokenFailed
}

func (client *Client) sendUntilKnown(
	ctx context.Context, token Token, send func() ([]any, error),
) (result Result, err error) {
	repeatSends(ctx, func(ctx context.Context, sendIndex int) bool {
		replies, sendErr := send()
		outcome := classifyError(sendErr)
		switch {
		case outcome == Committed:
			result = Result{Outcome: Committed, Token: token, Replies: replies}
		// The refusal of a resend says nothing about the earlier sends, but the token does.
		case outcome == refused && (sendIndex == 0 || client.hasFailed(ctx, token)):
			result, err = Result{}, sendErr
		case outcome == refused:
			result = Result{Outcome: Unknown, Token: token, Message: sendErr.Error()}
		default:
			result = Result{Outcome: outcome, Token: token, Message: sendErr.Error()}
		}
		return outcome != Unknown || strings.HasPrefix(result.Message, issueTimeErrorPrefix)
	})
	return result, err
}

// Update commits what computeWrites returns for the values of keys, if they are unchanged. nil is an
// absent value, or a deletion. The function runs again after a change, and its error ends the call.
func (client *Client) Update(
	ctx context.Context, keys []string, computeWrites func([][]byte) (map[string][]byte, error),
) (result Result, err error) {
	repeatSends(ctx, func(ctx context.Context, _ int) bool {
		result, err = client.attemptUpdate(ctx, keys, computeWrites)
		return result.Outcome != CheckFailed
	})
	if result.Outcome == CheckFailed {
		result.Outcome = Conflict
	}
	result.Replies = nil
	return result, err
}

func (client *Client) attemptUpdate(
	ctx context.Context, keys []string, computeWrites func([][]byte) (map[string][]byte, error),
) (Result, error) {
	commands := make([]Command, len(keys))
	for index, key := range keys {
		commands[index] = Command{"GETV", key}
	}
	records, err := client.Read(ctx, commands...)
	if err != nil {
		return Result{}, err
	}
	values := make([][]byte, len(keys))
	for index, key := range keys {
		record := records[index].([]any)
		values[index], _ = record[0].([]byte)
		commands[index] = Command{"CHECK", key, "VERSION", record[1]}
	}
	writes, err := computeWrites(values)
	if err != nil {
		return Result{}, err
	}
	for key, value := range writes {
		if value == nil {
			commands = append(commands, Command{"DEL", key})
		} else {
			commands = append(commands, Command{"SET", key, value, "KEEPTTL"})
		}
	}
	return client.Commit(ctx, commands...)
}

func (client *Client) releaseConnection(connection redis.Conn) {
	if connection.Err() != nil {
		now := time.Now()
		client.failureTime.Store(&now)
	}
	connection.Close()
}

// A -TRYAGAIN while connecting must not pass for the outcome of a token.
func checkConnection(connection redis.Conn) error {
	if err := connection.Err(); classifyError(err) == Conflict {
		return fmt.Errorf("connecting: %v", err)
	}
	return nil
}

func (client *Client) sendBlock(commands []Command) ([]any, error) {
	connection := client.pool.Get()
	defer client.releaseConnection(connection)
	if err := checkConnection(connection); err != nil {
		return nil, err
	}
	// Do reports the errors of Send.
	_ = connection.Send("MULTI")
	for _, command := range commands {
		if len(command) == 0 {
			return nil, redis.Error("ERR a command is empty")
		}
		_ = connection.Send(fmt.Sprint(command[0]), command[1:]...)
	}
	reply, firstErr := connection.Do("EXEC")
	// Only the reply of EXEC is an outcome. An earlier error explains it.
	if err, isError := reply.(redis.Error); isError {
		if err == firstErr || classifyError(err) != refused {
			return nil, err
		}
		return nil, redis.Error(fmt.Sprintf("%v %v", err, firstErr))
	}
	return redis.Values(reply, firstErr)
}

func classifyError(err error) Outcome {
	var reply redis.Error
	switch {
	case err == nil:
		return Committed
	case !errors.As(err, &reply) || strings.HasPrefix(string(reply), "UNKNOWN"):
		return Unknown
	case strings.HasPrefix(string(reply), "TRYAGAIN"):
		return Conflict
	case strings.HasPrefix(strings.TrimPrefix(string(reply), "EXECABORT "), "CHECKFAILED"):
		return CheckFailed
	}
	return refused
}

func findFirstKey(commands []Command) string {
	for _, command := range commands {
		if len(command) > 1 {
			key, _ := redis.String(command[1], nil)
			return key
		}
	}
	return ""
}

func repeatRead[Reply any](ctx context.Context, send func() (Reply, error)) (reply Reply, err error) {
	repeatSends(ctx, func(context.Context, int) bool {
		reply, err = send()
		outcome := classifyError(err)
		if (outcome != Unknown && outcome != Conflict) || strings.HasPrefix(err.Error(), issueTimeErrorPrefix) {
			return true
		}
		err = fmt.Errorf("%w: %v", ErrUnavailable, err)
		return false
	})
	return reply, err
}

// repeatSends calls send at once, and then after each backoff until it returns true or ctx ends.
func repeatSends(ctx context.Context, send func(ctx context.Context, sendIndex int) bool) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultTimeout)
		defer cancel()
	}
	maxDelay := minBackoff
	for sendIndex := 0; !send(ctx, sendIndex); sendIndex++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(rand.Int63n(int64(maxDelay)))):
		}
		if maxDelay *= 2; maxDelay > maxBackoff {
			maxDelay = maxBackoff
		}
	}
}
