package pairkv

import (
	"context"
	"crypto/sha1"
	"fmt"
	"strings"
)

// ScriptCall is one run of a Lua script, which may use only Keys. See docs/scripts.md.
type ScriptCall struct {
	Source    string
	Keys      []string
	Arguments []any
}

// RunScript applies all writes of call or none. It retries a conflict with a new token. The result
// has one reply.
func (client *Client) RunScript(ctx context.Context, call ScriptCall) (Result, error) {
	firstKey := ""
	if len(call.Keys) > 0 {
		firstKey = call.Keys[0]
	}
	return retryConflicts(ctx, func(ctx context.Context) (Result, error) {
		return client.RunScriptWithToken(ctx, NewToken(firstKey), call)
	})
}

// RunScriptWithToken applies all writes of call or none, or returns the first result of token.
func (client *Client) RunScriptWithToken(
	ctx context.Context, token Token, call ScriptCall,
) (Result, error) {
	return client.sendUntilKnown(ctx, token, func() ([]any, error) {
		connection := client.pool.Get()
		defer client.releaseConnection(connection)
		if err := checkConnection(connection); err != nil {
			return nil, err
		}
		run := func(command string, script string) (any, error) {
			arguments := append(token.listArguments(), command, script, len(call.Keys))
			for _, key := range call.Keys {
				arguments = append(arguments, key)
			}
			return connection.Do("TXN.RUN", append(arguments, call.Arguments...)...)
		}
		reply, err := run("EVALSHA", fmt.Sprintf("%x", sha1.Sum([]byte(call.Source))))
		if err != nil && strings.HasPrefix(err.Error(), "NOSCRIPT") {
			reply, err = run("EVAL", call.Source)
		}
		return []any{reply}, err
	})
}
