package ingest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
)

// columns are the fields of a reading beside its device and time, in the order in which a scan gives them.
var columns = [...]string{"fuel", "heading", "lat", "lon", "seq", "speed", "state", "temp"}

// fleet makes readings from their numbers. Of its 100,000 devices, a hundred send a tenth of them.
type fleet struct {
	seed  uint64
	began time.Time
	// Every badEvery'th message is broken, and the one after has expired. Zero makes all good.
	badEvery int
	// A row has columns[first:end].
	first, end int
}

func (r *rig) newFleet(badEvery int) fleet {
	return fleet{testkit.Seed(r), time.Now().Truncate(time.Second).UTC(), badEvery, 0, len(columns)}
}

func (f fleet) isGood(seq int) bool { return f.badEvery == 0 || seq%f.badEvery > 1 }

func (f fleet) reading(seq int) (device string, at time.Time, values [len(columns)]string) {
	dice := rand.New(rand.NewPCG(f.seed, uint64(seq)))
	u := dice.Float64()
	decimal := func(low, span float64, digits int) string {
		return strconv.FormatFloat(low+span*dice.Float64(), 'f', digits, 64)
	}
	return "truck-" + strconv.Itoa(100_000 + int(u*u*u*100_000)*7919%100_000)[1:], f.began.Add(time.Duration(seq) * time.Microsecond), [...]string{
		decimal(0, 100, 1), strconv.Itoa(dice.IntN(360)), decimal(47, 8, 5), decimal(5, 10, 5), strconv.Itoa(seq),
		strconv.Itoa(dice.IntN(120)), []string{"driving", "idle", "parked"}[dice.IntN(3)], decimal(-10, 50, 1),
	}
}

func (f fleet) message(seq int) message {
	device, at, values := f.reading(seq)
	if !f.isGood(seq) {
		at = at.AddDate(-2, 0, 0)
	}
	text := append(append(append(make([]byte, 0, 200), `{"device":"`...), device...), `","time":"`...)
	text = append(at.AppendFormat(text, time.RFC3339Nano), '"')
	for i := f.first; i < f.end; i++ {
		name := columns[i]
		if text = append(append(append(text, `,"`...), name...), `":`...); name == "state" {
			text = strconv.AppendQuote(text, values[i])
		} else {
			text = append(text, values[i]...)
		}
	}
	if !f.isGood(seq) && seq%f.badEvery == 0 {
		return message{device, text}
	}
	return message{device, append(text, '}')}
}

func (f fleet) messages(from, count int) []message {
	messages := make([]message, count)
	for i := range messages {
		messages[i] = f.message(from + i)
	}
	return messages
}

func keyOf(device string, at time.Time) []byte {
	return at.AppendFormat([]byte(device+"#"), "2006-01-02T15:04:05.000000Z")
}

// load is a fleet that publishes, and repeats whatever the broker has not confirmed.
type load struct {
	confirmed atomic.Int64 // All readings below this number.
	stop      func()
}

func (r *rig) startLoad(f fleet, publish publisher) *load {
	const batch, every = 40, 20 * time.Millisecond
	l := new(load)
	var stopping atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		for ; r.Context().Err() == nil; time.Sleep(every) {
			if publish(r.Context(), f.messages(int(l.confirmed.Load()), batch)...) != nil {
				continue
			}
			if l.confirmed.Add(batch); stopping.Load() {
				return
			}
		}
	})
	r.Cleanup(running.Wait)
	l.stop = func() {
		stopping.Store(true)
		running.Wait()
	}
	return l
}

// countRows fails at a row that is not exactly one of the first so many good readings.
func (r *rig) countRows(f fleet, readings int) int {
	r.Helper()
	var found atomic.Int64
	tablets, err := r.client.Tablets(r.Context(), table)
	testkit.Check(r, err)
	testkit.Check(r, parallel.Try(r.Context(), 8, tablets, func(ctx context.Context, tablet tern.Tablet) error {
		for row, err := range r.client.Table(table).Scan(ctx, tern.Range(tablet.Start, tablet.End)) {
			if err != nil {
				return err
			}
			number, _ := row.Value("r", []byte("seq"))
			seq, _ := strconv.Atoi(string(number))
			device, at, values := f.reading(seq)
			right := seq < readings && f.isGood(seq) && string(row.Key) == string(keyOf(device, at)) && len(row.Cells) == f.end-f.first
			for i, c := range row.Cells {
				right = right && string(c.Qualifier) == columns[f.first+i] && string(c.Value) == values[f.first+i] && c.Timestamp == tern.At(at)
			}
			if found.Add(1); !right {
				return fmt.Errorf("row %s is wrong: it has %+v", row.Key, row.Cells)
			}
		}
		return nil
	}))
	return int(found.Load())
}

// letters returns the reason for each message that has been set aside, and how many rows those take.
func (r *rig) letters() (reasons map[string]string, rows int) {
	reasons = map[string]string{}
	for row, err := range r.client.Table(deadLetters).Scan(r.Context(), tern.All()) {
		testkit.Check(r, err)
		value, _ := row.Value("message", []byte("value"))
		reason, _ := row.Value("message", []byte("reason"))
		reasons[string(value)], rows = string(reason), rows+1
	}
	return reasons, rows
}

// awaitAll waits until each of so many messages is in the table, once and right, or is a dead letter, once and with its reason.
func (r *rig) awaitAll(f fleet, messages int) {
	r.Helper()
	bad := map[string]string{}
	for seq := range messages {
		if !f.isGood(seq) {
			bad[string(f.message(seq).value)] = []string{"not one whole JSON object", "already expired"}[seq%f.badEvery]
		}
	}
	for began := time.Now(); ; time.Sleep(time.Second) {
		rows := r.countRows(f, messages)
		reasons, letters := r.letters()
		if rows+letters < messages && time.Since(began) < timeout {
			continue
		}
		r.Logf("of %d confirmed messages, %d are rows and %d are dead letters", messages, rows, letters)
		others := map[string]int{}
		for value, why := range reasons {
			if bad[value] == "" {
				others[why]++
			}
		}
		r.Log("the letters of good messages, by reason:", others)
		testkit.Equal(r, "the rows", rows, messages-len(bad))
		testkit.Equal(r, "the dead letters", letters, len(bad))
		for value, why := range bad {
			if !strings.Contains(reasons[value], why) {
				r.Fatalf("%s is set aside for the reason %q, want %q", value, reasons[value], why)
			}
		}
		return
	}
}
