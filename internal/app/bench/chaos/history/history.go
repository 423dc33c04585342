// Package history is the record of a chaos run: every call that a client made,
// when, and what came back. It judges nothing, and knows no cluster.
//
// There are two tables. The contested one has a few rows, which many clients
// change at once. The ledger has many, each written once, in bulk, and scanned.
package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// Outcome is how a call ended.
type Outcome string

// The outcomes.
const (
	OK       Outcome = "ok"
	Refused  Outcome = "refused"  // A write that must never be seen.
	Unknown  Outcome = "unknown"  // A write that may take effect once, at any later time.
	Failed   Outcome = "failed"   // A read that broke off, and may be tried again.
	Rejected Outcome = "rejected" // An error that no valid call may get, such as "no such table".
)

// Call is what all calls have. Times count from the start of the run, on one
// monotonic clock. Start is read before the call is sent, End after its answer.
type Call struct {
	Via     string        `json:"via"` // The API, and for Bigtable's the server.
	Start   time.Duration `json:"start"`
	End     time.Duration `json:"end"`
	Outcome Outcome       `json:"outcome"`
	Error   string        `json:"error,omitempty"`
	Garbled string        `json:"garbled,omitempty"` // Why the answer could not be put in the record's terms.
}

func (c Call) String() string {
	return fmt.Sprintf("[%.6f, %.6f] %s %s %.200s", c.Start.Seconds(), c.End.Seconds(), c.Via, c.Outcome, c.Error)
}

// Verb is what an Op does to its row.
type Verb string

// The verbs.
const (
	Read      Verb = "read"
	Put       Verb = "put"       // Sets all the marks to Token.
	Replace   Verb = "replace"   // Deletes the row and puts, in one write.
	Delete    Verb = "delete"    // Deletes the row.
	Increment Verb = "increment" // Adds By to the count.
	Append    Verb = "append"    // Adds Token to the trail.
	Swap      Verb = "swap"      // Puts, if the mark is Expect.
)

// Op is a call on one contested row.
type Op struct {
	Call
	Row    string `json:"row"`
	Verb   Verb   `json:"verb"`
	Token  string `json:"token,omitempty"` // No other Op has the same.
	Expect string `json:"expect,omitempty"`
	By     int64  `json:"by,omitempty"`

	// Saw is the whole row for a Read, the count for an Increment, and the trail for an Append.
	Saw     State `json:"saw,omitzero"`
	Swapped bool  `json:"swapped,omitempty"`
}

func (o Op) String() string {
	var what string
	switch o.Verb {
	case Read:
		what = fmt.Sprint("-> ", o.Saw)
	case Increment:
		what = fmt.Sprint(o.By, " -> ", o.Saw.Count)
	case Append:
		what = o.Token + " -> " + o.Saw.Trail
	case Swap:
		what = fmt.Sprint(o.Expect, " for ", o.Token, " -> ", o.Swapped)
	default:
		what = o.Token
	}
	return fmt.Sprintf("%s %s %s %v", o.Row, o.Verb, what, o.Call)
}

// Batch is those rows of one bulk write to the ledger that ended alike.
type Batch struct {
	Call
	Keys []Key `json:"keys"`
}

// Scan is a read of the ledger's rows with From <= key < Until.
type Scan struct {
	Call
	From    Key   `json:"from"`
	Until   Key   `json:"until"`
	Reverse bool  `json:"reverse,omitempty"`
	Limit   int   `json:"limit,omitempty"`
	Keys    []Key `json:"keys"` // As they came, also if the scan then failed.
}

func (s Scan) String() string {
	return fmt.Sprintf("scan [%v, %v) reverse=%t limit=%d -> %d rows %v", s.From, s.Until, s.Reverse, s.Limit, len(s.Keys), s.Call)
}

// Event is something that was done to the cluster.
type Event struct {
	At   time.Duration `json:"at"`
	What string        `json:"what"`
}

// History is a whole record. Its methods are safe for concurrent use, and its
// fields may be read once nothing adds to them.
type History struct {
	Began time.Time

	mu      sync.Mutex
	Ops     []Op
	Batches []Batch
	Scans   []Scan
	Events  []Event
}

// Now reads the record's clock.
func (h *History) Now() time.Duration { return time.Since(h.Began) }

// AddOp records a call on a contested row.
func (h *History) AddOp(o Op) { add(h, &h.Ops, o) }

// AddBatch records a write to the ledger.
func (h *History) AddBatch(b Batch) { add(h, &h.Batches, b) }

// AddScan records a scan of the ledger.
func (h *History) AddScan(s Scan) { add(h, &h.Scans, s) }

// AddEvent records a fault, or the end of one.
func (h *History) AddEvent(e Event) { add(h, &h.Events, e) }

func add[T any](h *History, list *[]T, item T) {
	h.mu.Lock()
	defer h.mu.Unlock()
	*list = append(*list, item)
}

// Save writes the record as lines of JSON, each an object with one key: began,
// event, op, batch or scan.
func (h *History) Save(to io.Writer) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	w := bufio.NewWriter(to)
	e := json.NewEncoder(w)
	return errors.Join(save(e, "began", []time.Time{h.Began}), save(e, "event", h.Events),
		save(e, "op", h.Ops), save(e, "batch", h.Batches), save(e, "scan", h.Scans), w.Flush())
}

func save[T any](e *json.Encoder, name string, items []T) error {
	for _, item := range items {
		if err := e.Encode(map[string]T{name: item}); err != nil {
			return err
		}
	}
	return nil
}
