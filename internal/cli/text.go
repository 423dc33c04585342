package cli

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern"
)

// unescape reads plain text in which \xNN stands for a byte.
func unescape(text string) ([]byte, error) {
	var out []byte
	for rest := text; ; rest = rest[2:] {
		plain, after, escaped := strings.Cut(rest, `\x`)
		if out, rest = append(out, plain...), after; !escaped {
			return out, nil
		}
		b, err := hex.DecodeString(rest[:min(2, len(rest))])
		if err != nil || len(b) != 1 {
			return nil, fmt.Errorf(`bad escape in '%s': \x takes two hex digits, and a backslash itself is \x5c`, text)
		}
		out = append(out, b[0])
	}
}

// escape is the inverse of unescape. It shows characters beyond ASCII only in
// what is text throughout: elsewhere they are an accident.
func escape(raw []byte) string {
	isText := utf8.Valid(raw) && !bytes.ContainsFunc(raw, func(r rune) bool { return !unicode.IsPrint(r) })
	out := make([]byte, 0, len(raw))
	for i, b := range raw {
		if b != '\\' && (isText || b >= ' ' && b <= '~') {
			out = append(out, b)
		} else {
			out = hex.AppendEncode(append(out, `\x`...), raw[i:i+1])
		}
	}
	return string(out)
}

// column is a family, or one of its columns.
type column struct {
	family    string
	qualifier []byte
	whole     bool // The whole family.
}

// parseColumn reads FAMILY or FAMILY:QUALIFIER.
func parseColumn(text string) (column, error) {
	family, qualifier, one := strings.Cut(text, ":")
	if family == "" {
		return column{}, fmt.Errorf("'%s' names no family: write FAMILY:QUALIFIER", text)
	}
	raw, err := unescape(qualifier)
	return column{family: family, qualifier: raw, whole: !one}, err
}

// parseTimestamp reads microseconds since 1970, or a time in RFC 3339.
func parseTimestamp(text string) (tern.Timestamp, error) {
	if micros, err := strconv.ParseUint(text, 10, 63); err == nil {
		return tern.Timestamp(micros), nil
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil && t.UnixMicro() >= 0 {
		return tern.At(t), nil
	}
	return 0, fmt.Errorf("bad timestamp '%s': give microseconds since 1970, or a later time such as 2027-01-15T08:00:00Z", text)
}

func formatTimestamp(ts tern.Timestamp) string {
	return ts.Time().UTC().Format("2006-01-02T15:04:05.000000Z")
}

// sizeFlag is a number of bytes that may be written with a unit.
type sizeFlag struct{ bytes *int64 }

func (f sizeFlag) Type() string   { return "size" }
func (f sizeFlag) String() string { return strings.ReplaceAll(size(*f.bytes), " ", "") }

func (f sizeFlag) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n == 0 || n > math.MaxInt64/4 {
		return errors.New("give a positive size, such as 512MiB")
	}
	*f.bytes = int64(n)
	return nil
}
