package pairkv

import (
	"crypto/rand"
	"encoding/base64"
	"regexp"
	"strings"
	"time"
)

const maxTagBytes = 960 // A token has at most 1,024 bytes.

var tagPattern = regexp.MustCompile(`^[^{]*\{([^}]+)\}`)

// Token identifies a write. Every send of one write must have equal fields. A zero field is not sent.
type Token struct {
	ID        string
	IssueTime time.Time
	Retention time.Duration // Rounded up to seconds.
}

// NewToken returns a unique token whose record is in the bucket of key, if a tag can name it.
func NewToken(key string) Token {
	var random [16]byte
	if _, err := rand.Read(random[:]); err != nil {
		panic(err)
	}
	id := base64.RawURLEncoding.EncodeToString(random[:])
	tag := key
	if match := tagPattern.FindStringSubmatch(key); match != nil {
		tag = match[1]
	}
	if tag != "" && len(tag) <= maxTagBytes && !strings.Contains(tag, "}") {
		id = "{" + tag + "}" + id
	}
	return Token{ID: id, IssueTime: time.Now()}
}

func (token Token) listArguments() []any {
	arguments := []any{token.ID}
	if !token.IssueTime.IsZero() {
		arguments = append(arguments, "ISSUED", token.IssueTime.UnixMilli())
	}
	if token.Retention != 0 {
		arguments = append(arguments, "RETAIN", int64((token.Retention+time.Second-1)/time.Second))
	}
	return arguments
}
