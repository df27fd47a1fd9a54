// A guarded trade that applies at most once. Usage: go run safe_trade.go PORT TOKEN
package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/gomodule/redigo/redis"
)

const (
	price        = 30
	maxSendCount = 5
	balanceIndex = 3
)

// sendTrade returns the buyer's new balance. redigo never resends or reconnects by itself.
func sendTrade(pool *redis.Pool, token string) (int, error) {
	connection := pool.Get()
	defer connection.Close()
	// Do reports the errors of Send.
	connection.Send("MULTI")
	connection.Send("TXN.ID", token)
	connection.Send("CHECK", "wallet:1", "MIN", price)
	connection.Send("HCHECK", "inventory:2", "sword", "MIN", 1)
	connection.Send("DECRBY", "wallet:1", price)
	connection.Send("INCRBY", "wallet:2", price)
	connection.Send("HINCRBY", "inventory:2", "sword", -1)
	connection.Send("HINCRBY", "inventory:1", "sword", 1)
	replies, err := redis.Values(connection.Do("EXEC"))
	if err != nil {
		return 0, err
	}
	return redis.Int(replies[balanceIndex], nil)
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: safe_trade PORT TOKEN")
	}
	pool := &redis.Pool{MaxIdle: 1, Dial: func() (redis.Conn, error) {
		return redis.Dial("tcp", "127.0.0.1:"+os.Args[1], redis.DialReadTimeout(5*time.Second))
	}}
	for sendIndex := 0; sendIndex < maxSendCount; sendIndex++ {
		if sendIndex > 0 {
			fmt.Fprintln(os.Stderr, "no definite answer, sending again")
			time.Sleep(time.Duration(sendIndex) * 100 * time.Millisecond)
		}
		balance, err := sendTrade(pool, os.Args[2])
		var reply redis.Error
		switch {
		case err == nil:
			fmt.Printf("committed, balance %d\n", balance)
			return
		case errors.As(err, &reply) && strings.HasPrefix(reply.Error(), "CHECKFAILED"):
			fmt.Println("check_failed")
			os.Exit(1)
		default:
			// Any other error is about this send only; an earlier one may have applied.
			fmt.Fprintln(os.Stderr, err)
		}
	}
	fmt.Println("unknown")
	os.Exit(2)
}
