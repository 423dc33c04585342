package traffic

import (
	"context"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

// fixedMicros is the timestamp of every cell but history.Stamped.
const fixedMicros = 1000

// write is an atomic change to one row.
type write struct {
	row   string
	erase bool // Delete the row first.
	cells []history.Cell
}

// query asks for some keys, or else for the rows with from <= key < until.
type query struct {
	keys        []string
	from, until string
	reverse     bool
	limit       int
}

// api is one way into the cluster. It adds no retries of its own.
type api interface {
	name() string
	apply(ctx context.Context, table string, w write) error
	// applyAll returns an error for each write.
	applyAll(ctx context.Context, table string, writes []write) []error
	increment(ctx context.Context, table, row string, by int64) (int64, error)
	extend(ctx context.Context, table, row, suffix string) (string, error)
	swap(ctx context.Context, table, expect string, w write) (bool, error)
	read(ctx context.Context, table string, q query, each func(row string, cells []history.Cell)) error
	// outcome says what the API's documents make of a write's error, which is not nil.
	outcome(err error) history.Outcome
	// permanent reports whether an error says that the call itself is wrong.
	permanent(err error) bool
}

// garbledError is an answer that breaks the rules of its protocol.
type garbledError string

func (e garbledError) Error() string { return string(e) }
