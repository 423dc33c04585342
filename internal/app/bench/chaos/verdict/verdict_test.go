package verdict

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	. "github.com/terntables/tern/internal/app/bench/chaos/history"
)

func call(start, end time.Duration, outcome Outcome) Call {
	return Call{Start: start, End: end, Outcome: outcome}
}

func ok(start time.Duration) Call { return call(start, start+1, OK) }

func marked(token string) State { return State{Marks: [3]string{token, token, token}} }

func put(c Call, token string) Op { return Op{Call: c, Verb: Put, Token: token} }
func read(c Call, saw State) Op   { return Op{Call: c, Verb: Read, Saw: saw} }
func add(c Call, by, sum int64) Op {
	return Op{Call: c, Verb: Increment, By: by, Saw: State{Count: sum}}
}

func extend(c Call, token, trail string) Op {
	return Op{Call: c, Verb: Append, Token: token, Saw: State{Trail: trail}}
}

func swap(c Call, expect, token string, swapped bool) Op {
	return Op{Call: c, Verb: Swap, Expect: expect, Token: token, Swapped: swapped}
}

// finds checks that the history has just one violation, of that kind, or none if want is "".
func finds(t *testing.T, h *History, want Kind) {
	t.Helper()
	got := Check(h)
	if want == "" && len(got) > 0 || want != "" && (len(got) != 1 || got[0].Kind != want || len(got[0].Evidence) == 0) {
		t.Errorf("found %v, want %q with evidence", got, want)
	}
}

func TestRows(t *testing.T) {
	unknown, refused := call(2, 3, Unknown), call(2, 3, Refused)
	a, b, first := marked("a."), marked("b."), put(ok(0), "a.")
	for _, c := range []struct {
		name string
		want Kind
		ops  []Op
	}{
		{"every verb in turn", "", []Op{
			first, add(ok(2), 5, 5), extend(ok(4), "x.", "x."), swap(ok(6), "z.", "c.", false), swap(ok(8), "a.", "b.", true),
			read(ok(10), State{Marks: b.Marks, Count: 5, Trail: "x."}), {Call: ok(12), Verb: Replace, Token: "d."}, read(ok(14), marked("d.")),
			{Call: ok(16), Verb: Delete}, read(ok(18), State{}),
		}},
		{"overlapping calls go in either order", "", []Op{put(call(0, 9, OK), "a."), put(ok(2), "b."), read(ok(10), a)}},
		{"an unknown write never lands", "", []Op{first, put(unknown, "b."), read(ok(10), a)}},
		{"an unknown write lands long after its answer", "", []Op{first, put(unknown, "b."), read(ok(10), a), read(ok(12), b)}},
		{"a failed read says nothing", "", []Op{first, read(call(2, 3, Failed), State{})}},
		{"rows are apart", "", []Op{first, {Call: ok(2), Row: "other", Verb: Read}}},

		{"lost write", NotLinearizable, []Op{first, read(ok(2), State{})}},
		{"stale read", NotLinearizable, []Op{first, put(ok(2), "b."), read(ok(4), a), read(ok(6), b)}},
		{"read of the future", NotLinearizable, []Op{read(ok(0), b), put(unknown, "b.")}},
		{"an unknown write is seen and then gone", NotLinearizable, []Op{first, put(unknown, "b."), read(ok(4), b), read(ok(6), a)}},
		{"an unknown write lands twice", NotLinearizable, []Op{put(unknown, "b."), read(ok(4), b), put(ok(6), "a."), read(ok(8), b)}},
		{"a deleted row returns", NotLinearizable, []Op{first, {Call: ok(2), Verb: Delete}, read(ok(4), a)}},
		{"half a replace", NotLinearizable, []Op{first, {Call: call(2, 9, OK), Verb: Replace, Token: "b."}, read(ok(4), State{})}},
		{"doubled increment", NotLinearizable, []Op{add(ok(0), 5, 5), read(ok(2), State{Count: 10})}},
		{"doubled unknown increment", NotLinearizable, []Op{add(unknown, 5, 0), add(ok(4), 1, 11)}},
		{"doubled append", NotLinearizable, []Op{extend(unknown, "x.", ""), extend(ok(4), "y.", "x.x.y.")}},
		{"two swaps both win", NotLinearizable, []Op{first, swap(ok(2), "a.", "b.", true), swap(ok(2), "a.", "c.", true)}},
		{"refused increment counted", NotLinearizable, []Op{add(refused, 5, 0), read(ok(4), State{Count: 5})}},
		{"refused delete applied", NotLinearizable, []Op{first, {Call: refused, Verb: Delete}, read(ok(4), State{})}},
		{"refused put seen", RefusedSeen, []Op{put(refused, "b."), read(ok(4), b)}},
		{"refused append seen", RefusedSeen, []Op{extend(refused, "x.", ""), extend(ok(4), "y.", "x.y.")}},
		{"torn row", TornRow, []Op{first, put(unknown, "b."), read(ok(4), State{Marks: [3]string{"b.", "b.", "a."}})}},
		{"no such table", WrongError, []Op{put(call(0, 1, Rejected), "a.")}},
		{"garbled answer", Garbled, []Op{read(Call{Outcome: OK, Garbled: "two versions"}, State{})}},
	} {
		t.Run(c.name, func(t *testing.T) { finds(t, &History{Ops: c.ops}, c.want) })
	}
}

func TestManyReadsThatWaitTogetherAreDecided(t *testing.T) {
	// The search tries a. first, and learns only from the last read that b. was.
	ops := []Op{put(call(0, 500, OK), "a."), put(call(1, 500, OK), "b.")}
	for i := range time.Duration(60) {
		ops = append(ops, read(call(2+i, 400+i, OK), marked([]string{"a.", "b."}[i%2])))
	}
	ops = append(ops, read(ok(600), marked("a.")))
	finds(t, &History{Ops: ops}, "")
	finds(t, &History{Ops: append(ops, read(ok(700), marked("b.")))}, NotLinearizable)
}

// A reader that waits for nobody leaves hundreds of reads open during a recovery, and they see many states.
func TestReadsOfManyStatesThatWaitTogetherAreDecided(t *testing.T) {
	const states = 10
	var ops []Op
	for i := range time.Duration(states) { // They can only have been applied in the reverse of the order that is tried first.
		token := fmt.Sprint(int(i), ".")
		ops = append(ops, put(call(i, 2000, OK), token), read(ok(1000-10*i), marked(token)))
		for j := range time.Duration(30) {
			ops = append(ops, read(call(100+j, 1500+j, OK), marked(token)), read(call(200+j, 1600+j, OK), marked(token)))
		}
	}
	finds(t, &History{Ops: ops}, "")
}

// The rules for reads must change no verdict, so they are compared with the bare model.
func TestOrderingReadsChangesNoVerdict(t *testing.T) {
	bare := porcupine.Model{
		Init: func() any { return State{} },
		Step: func(s, o, _ any) (bool, any) { return step(s.(State), o.(*Op)) },
	}
	verdicts := map[bool]int{}
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		ops := make([]Op, 8)
		var calls []porcupine.Operation
		for i := range ops {
			start, token := time.Duration(r.IntN(20)), []string{"a.", "b."}[r.IntN(2)]
			c := call(start, start+time.Duration(r.IntN(15)), OK)
			if ops[i] = read(c, marked(token)); i < 3 {
				ops[i] = put(c, token)
			}
			if i == 3 && seed%2 == 0 { // The marks stay, and the state does not.
				ops[i] = Op{Call: call(c.Start, c.End, Unknown), Verb: Increment, By: 1}
				c.End = math.MaxInt64
			} else if i > 3 && seed%2 == 0 {
				ops[i].Saw.Count = r.Int64N(2)
			}
			calls = append(calls, porcupine.Operation{Input: &ops[i], Call: int64(c.Start), Return: int64(c.End)})
		}
		want := porcupine.CheckOperations(bare, calls)
		verdicts[want]++
		if got := checkOrder(ops); (got == nil) != want {
			t.Fatalf("seed %d: found %v, but the bare model says linearizable=%t", seed, got, want)
		}
	}
	if verdicts[true] < 100 || verdicts[false] < 100 {
		t.Errorf("the cases are too one-sided to show anything: %v", verdicts)
	}
}

func TestScans(t *testing.T) {
	batches := []Batch{
		{Call: ok(0), Keys: []Key{30, 10, 50}},
		{Call: call(0, 1, Unknown), Keys: []Key{20}},
		{Call: call(0, 1, Refused), Keys: []Key{40}},
		{Call: call(5, 15, OK), Keys: []Key{35}}, // While the scan runs.
		{Call: ok(100), Keys: []Key{45}},
	}
	type change func(*Scan)
	reverse := func(s *Scan) { s.Reverse = true }
	failed := func(s *Scan) { s.Outcome = Failed }
	limit := func(n int) change { return func(s *Scan) { s.Limit = n } }
	within := func(from, until Key) change { return func(s *Scan) { s.From, s.Until = from, until } }
	for _, c := range []struct {
		name    string
		want    Kind
		keys    []Key
		changes []change
	}{
		{"only what is due", "", []Key{10, 30, 50}, nil},
		{"all that may be there", "", []Key{10, 20, 30, 35, 50}, nil},
		{"reversed", "", []Key{50, 30, 20, 10}, []change{reverse}},
		{"limited", "", []Key{50, 30}, []change{reverse, limit(2)}},
		{"broken off", "", []Key{10}, []change{failed}},
		{"bounded", "", []Key{30}, []change{within(30, 50)}},

		{"first row skipped", MissingRow, []Key{30}, []change{within(10, 50)}},
		{"middle row skipped", MissingRow, []Key{10, 50}, nil},
		{"last row skipped", MissingRow, []Key{10, 30}, nil},
		{"last row skipped in reverse", MissingRow, []Key{50, 30}, []change{reverse}},
		{"skipped within the limit", MissingRow, []Key{10, 50}, []change{limit(2)}},
		{"short of the limit", MissingRow, []Key{10, 30}, []change{limit(3)}},
		{"skipped before breaking off", MissingRow, []Key{30}, []change{failed}},
		{"nothing at all", MissingRow, nil, nil},
		{"duplicate", RepeatedRow, []Key{10, 30, 30, 50}, nil},
		{"duplicate in reverse", RepeatedRow, []Key{50, 30, 30, 10}, []change{reverse}},
		{"started again", RepeatedRow, []Key{10, 30, 10, 30, 50}, nil},
		{"misordered", MisorderedRow, []Key{10, 50, 30}, nil},
		{"not reversed", MisorderedRow, []Key{10, 30, 50}, []change{reverse}},
		{"invented", InventedRow, []Key{10, 11, 30, 50}, nil},
		{"not yet written", InventedRow, []Key{10, 30, 45, 50}, nil},
		{"refused", RefusedSeen, []Key{10, 30, 40, 50}, nil},
		{"past the limit", OutOfBounds, []Key{10, 30}, []change{limit(1)}},
		{"past the end", OutOfBounds, []Key{30, 50}, []change{within(30, 50)}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := Scan{Call: ok(10), Until: KeysEnd, Keys: c.keys}
			for _, change := range c.changes {
				change(&s)
			}
			finds(t, &History{Batches: batches, Scans: []Scan{s}}, c.want)
		})
	}

	t.Run("an unknown row is seen and then gone", func(t *testing.T) {
		finds(t, &History{Batches: batches, Scans: []Scan{
			{Call: ok(12), Until: 30, Keys: []Key{10}},
			{Call: ok(10), Until: 30, Keys: []Key{10, 20}},
		}}, MissingRow)
	})
}

func TestDamagedRowsDoNotReachTheRecordAsSound(t *testing.T) {
	key := KeyOf(7)
	cells := key.Cells()
	if got, err := LedgerKey(key.String(), cells); got != key || err != nil {
		t.Errorf("a sound row reads as %v, %v", got, err)
	}
	for _, bad := range [][]Cell{cells[:1], {cells[1], cells[0]}, {cells[0], KeyOf(8).Cells()[1]}, slices.Repeat(cells, 2)} {
		if _, err := LedgerKey(key.String(), bad); err == nil {
			t.Errorf("%q passes for ledger row %v", bad, key)
		}
	}
	marks := MarkCells("a.")
	if got, err := StateOf(marks); got != marked("a.") || err != nil {
		t.Errorf("a sound row reads as %v, %v", got, err)
	}
	for _, bad := range [][]Cell{{marks[0], marks[0]}, {marks[1], marks[0]}, {{Value: "foreign"}}, {{Column: Count, Value: "short"}}} {
		if _, err := StateOf(bad); err == nil {
			t.Errorf("%q passes for a contested row", bad)
		}
	}
}
