package bridge

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/gateway/mapping"
)

// roundOf decodes a batch with a message for each letter, which is its key. A dash is a bad one. acked has the lengths that are acknowledged.
func roundOf(t *testing.T, b *Bridge, keys string, acked *[]int) round {
	var err error
	b.Mapping, err = mapping.New("{id}", "time", "", mapping.Times{})
	testkit.Check(t, err)
	ack := func(n int) func() { return func() { *acked = append(*acked, n) } }
	batch := Batch{Ack: ack(len(keys)), Through: func(n int) ([]Commit, func()) { return nil, ack(n) }}
	for _, key := range keys {
		value := fmt.Appendf(nil, `{"id":"%c","time":"9s","v":1}`, key)
		if key == '-' {
			value = []byte("bad")
		}
		batch.Messages = append(batch.Messages, Message{Value: value})
	}
	return slices.Collect(b.flights(arrival{Batch: batch}))
}

func keysOf(slots []slot) (keys string) {
	for _, s := range slots {
		keys += string(s.row().Key)
	}
	return keys
}

func TestThePartsOfABatchAreAcknowledgedInTurn(t *testing.T) {
	var acked []int
	var head round
	rest := roundOf(t, new(Bridge), "abcde", &acked)
	for _, want := range []string{"ab", "c", "de"} {
		head, rest = rest.cut(len(want))
		testkit.Equal(t, "a part", keysOf(slices.Collect(head.slots)), want)
		head[0].Ack()
		head[0].recycle()
	}
	testkit.Equal(t, "what is acknowledged", fmt.Sprint(acked, len(rest)), "[2 3 5] 0")
}

// B1106.
func TestBugARoundEndsBeforeARunOfBadMessages(t *testing.T) {
	const fails = -1
	for keys, want := range map[string]int{"a--b": 4, "a-b---c": 3, "--a": fails, "-a--": 4} {
		b := &Bridge{Options: Options{MaxBad: 3}, badRun: 1}
		n, err := b.soundPart(roundOf(t, b, keys, nil))
		if err != nil {
			n = fails
		}
		testkit.Equal(t, keys, n, want)
	}
}

// To pass over the second b would let the first be written over it.
func TestARecordHasNoRowWhoseKeyHasAnEarlierOneUnwritten(t *testing.T) {
	r := roundOf(t, new(Bridge), "abab-cc", nil)
	copy(r[0].outcomes, []outcome{durable, unwritten, durable, durable, unwritten, refused, durable})
	written, _ := new(progress).writtenOf(r)
	testkit.Equal(t, "the messages to record", keysOf(written), "aac")
}

// B1268.
func TestBugARefusedMessageIsRecordedWithTheLaterOnesOfItsKey(t *testing.T) {
	r := roundOf(t, new(Bridge), "abaa", nil)
	for s := range r.slots {
		if s.outcomes[s.index] = refused; s.index == 2 {
			s.outcomes[s.index] = durable
		}
	}
	written, overtaken := new(progress).writtenOf(r)
	testkit.Equal(t, "the written messages, and the refused ones before them", keysOf(written)+" "+keysOf(overtaken), "a a")
}

func TestRoundsShrinkOnlyUnderATokensLimit(t *testing.T) {
	var p pace
	for range 20 {
		p.noteRefusal(errors.New("a server is slow"))
		p.adjust(p.limit(), time.Minute)
	}
	testkit.Equal(t, "the size at a slow cluster", p.limit(), largestRound)
	for _, rate := range []int{300, 1, 5000} {
		for range 20 {
			p.noteRefusal(&errs.Error{Kind: errs.Busy, Scope: errs.OfToken})
			p.adjust(p.limit(), time.Duration(p.limit())*time.Second/time.Duration(rate))
		}
		testkit.Equal(t, fmt.Sprint("the size at ", rate, " a second"), p.limit(), max(rate, smallestRound))
	}
}

func TestARecordOfWrittenMessagesKeepsItsBytes(t *testing.T) {
	testkit.Equal(t, "the record", hex.EncodeToString(writtenSet{5: 1, 305: 0xaabbccdd}.encode()), "0500000001ac02aabbccdd")
}

func FuzzARecordOfWrittenMessages(f *testing.F) {
	f.Add(writtenSet{5: 1, 305: 0xaabbccdd}.encode())
	f.Add([]byte{5, 0, 0})
	f.Fuzz(func(t *testing.T, stored []byte) {
		if w := decodeWritten(stored); !maps.Equal(decodeWritten(w.encode()), w) {
			t.Errorf("%v does not come back", w)
		}
	})
}
