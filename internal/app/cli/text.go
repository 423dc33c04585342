package cli

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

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
	raw, err := keys.Unescape(qualifier)
	return column{family: family, qualifier: raw, whole: !one}, err
}

// formatColumn returns a column as put and add read it.
func formatColumn(family string, qualifier []byte) string {
	return family + ":" + strings.ReplaceAll(keys.Bare(qualifier), "=", `\x3d`)
}

// parseTimestamp reads a flag. If it is empty, the time is not the caller's to give.
func parseTimestamp(text string) (tern.Timestamp, error) {
	if text == "" {
		return tern.ServerTime, nil
	}
	micros, err := rowtext.ParseTimestamp(text)
	return tern.Timestamp(micros), err
}

func formatTimestamp(ts tern.Timestamp) string {
	return ts.Time().UTC().Format("2006-01-02T15:04:05.000000Z")
}

// sizeFlag is a number of bytes that may be written with a unit.
type sizeFlag struct{ bytes *int64 }

func (f sizeFlag) Type() string { return "size" }
func (f sizeFlag) String() string {
	if *f.bytes == 0 {
		return "0" // So that the help shows no default for a flag that has none.
	}
	return strings.ReplaceAll(size(*f.bytes), " ", "")
}

func (f sizeFlag) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n == 0 || n > math.MaxInt64/4 {
		return errors.New("give a positive size, such as 512MiB")
	}
	*f.bytes = int64(n)
	return nil
}

// limitFlag is a size that may also be 0, for no limit.
type limitFlag struct{ sizeFlag }

func (f limitFlag) Set(text string) error {
	if n, err := humanize.ParseBytes(text); err != nil || n > 0 {
		return f.sizeFlag.Set(text)
	}
	*f.bytes = 0
	return nil
}

// parseEach parses every text, and stops at the first that is wrong.
func parseEach[T any](texts []string, parse func(string) (T, error)) (values []T, err error) {
	values = make([]T, len(texts))
	for i := 0; i < len(texts) && err == nil; i++ {
		values[i], err = parse(texts[i])
	}
	return values, err
}
