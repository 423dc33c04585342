package filter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

func text(op Op, s string) Tree      { return Tree{Op: op, Text: []byte(s)} }
func count(op Op, n int) Tree        { return Tree{Op: op, Count: n} }
func of(op Op, parts ...Tree) Tree   { return Tree{Op: op, Parts: parts} }
func between(a, b string) keys.Range { return keys.Range{Start: []byte(a), End: []byte(b)} }

// Each value is the letter by which the cases below name its cell.
func sample() *block.Block {
	b := new(block.Block)
	for _, line := range []string{"r1 A x 3 a", "r1 A x 2 b", "r1 A y 1 c", "r1 B y 4 d", "r2 B y 4 e", "r2 B y 1 f", "r3 A x 2 g"} {
		f := strings.Fields(line)
		b.Add(&cell.Cell{
			Kind: cell.Put, Row: []byte(f[0]), Family: []byte(f[1]), Qualifier: []byte(f[2]),
			Timestamp: int64(f[3][0] - '0'), Value: []byte(f[4]),
		})
	}
	return b
}

// apply feeds b in spans that end wherever cuts has a bit set, each in a block
// that is overwritten afterwards.
func apply(tree *Tree, b *block.Block, cuts int) (string, error) {
	p, err := Compile(context.Background(), tree)
	if err != nil {
		return "", err
	}
	var piece, out block.Block
	for i := range b.Len() {
		piece.AddSpan(block.Span{Block: b, From: i, To: i + 1})
		if cuts>>i&1 == 1 || i == b.Len()-1 {
			if err := p.Feed(block.Span{Block: &piece, To: piece.Len()}, &out); err != nil {
				return "", err
			}
			piece.Reset()
		}
	}
	err = p.End(&out)
	return describe(&out), err
}

func describe(b *block.Block) string {
	words := make([]string, b.Len())
	for i := range words {
		var c cell.Cell
		b.Cell(i, &c)
		label, value := c.Label()
		if words[i] = string(value); len(value) == 0 {
			words[i] = "_"
		}
		if len(label) > 0 {
			words[i] += "/" + string(label)
		}
	}
	return strings.Join(words, " ")
}

var cases = []struct {
	name string
	tree Tree
	want string
}{
	{"pass", Tree{}, "a b c d e f g"},
	{"block", of(BlockAll), ""},
	{"row", text(RowRegex, "r[23]"), "e f g"},
	{"family", text(FamilyRegex, "B"), "d e f"},
	{"qualifier", text(QualifierRegex, "[^y]"), "a b g"},
	{"value", text(ValueRegex, "c|e"), "c e"},
	{"columns", Tree{Op: ColumnRange, Text: []byte("A"), Range: between("y", "")}, "c"},
	{"times", Tree{Op: TimeRange, From: 2, Until: 4}, "a b g"},
	{"times without end", Tree{Op: TimeRange, From: 3}, "a d e"},
	{"values", Tree{Op: ValueRange, Range: between("b", "d")}, "b c"},
	{"bitmask", text(ValueBitmask, "\x03"), "c g"},
	{"bitmask of another length", text(ValueBitmask, "\x00\x00"), ""},
	{"offset", count(RowOffset, 1), "b c d f"},
	{"row limit", count(RowLimit, 2), "a b e f g"},
	{"column limit", count(ColumnLimit, 1), "a c d e g"},
	{"limit counts what reaches it", of(Chain, Tree{Op: TimeRange, Until: 3}, count(ColumnLimit, 1)), "b c f g"},
	{"strip keeps a label", of(Chain, text(RowRegex, "r3"), text(Label, "l"), of(StripValue)), "_/l"},
	{"later filters see stripped values", of(Chain, of(StripValue), text(ValueRegex, ""), count(RowLimit, 1)), "_ _ _"},
	{"later filters see past a label", of(Chain, text(Label, "l"), text(ValueRegex, "a")), "a/l"},
	{"interleave sorts and repeats", of(Interleave, text(ValueRegex, "[cg]"), text(ValueRegex, "[ac]")), "a c c g"},
	{"copies count separately", of(Chain, of(Interleave, Tree{}, Tree{}), count(RowLimit, 3)), "a a b e e f g g"},
	{"condition", of(Condition, text(ValueRegex, "[dg]"), count(RowLimit, 1), text(Label, "no")), "a e/no f/no g"},
	{"condition sees only its input", of(Chain, text(FamilyRegex, "A"), of(Condition, text(ValueRegex, "d"), of(BlockAll), Tree{})), "a b c g"},
	{"condition in an interleave", of(Interleave, of(Condition, text(ValueRegex, "f"), Tree{}, of(BlockAll)), count(RowLimit, 1)), "a e e f g"},
	{"sink", of(Chain,
		text(FamilyRegex, "A"), of(Interleave, Tree{}, of(Chain, text(Label, "s"), of(Sink))), text(QualifierRegex, "y"),
	), "a/s b/s c c/s g/s"},
}

func TestFiltersHoweverTheScanIsCut(t *testing.T) {
	b := sample()
	for _, c := range cases {
		var sent Tree
		if err := codec.Unmarshal(codec.Marshal(c.tree), &sent); err != nil {
			t.Fatal(err)
		}
		for cuts := range 1 << (b.Len() - 1) {
			if got, err := apply(&sent, b, cuts); err != nil || got != c.want {
				t.Fatalf("%s, cut at %b: got %q, %v; want %q", c.name, cuts, got, err, c.want)
			}
		}
	}
}

func TestNilProgramLetsEverythingThrough(t *testing.T) {
	if got, err := apply(nil, sample(), 5); err != nil || got != "a b c d e f g" {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestSampleTakesWholeRows(t *testing.T) {
	kept := 0
	for range 2000 {
		switch got, _ := apply(new(of(Chain, text(RowRegex, "r1"), Tree{Op: RowSample, Probability: 0.25})), sample(), -1); got {
		case "a b c d":
			kept++
		case "":
		default:
			t.Fatalf("got part of a row: %q", got)
		}
	}
	if kept < 350 || kept > 650 { // Over seven standard deviations.
		t.Errorf("kept %d of 2000 rows, want about 500", kept)
	}
}

func TestPatterns(t *testing.T) {
	for _, c := range []struct {
		pattern, subject string
		want             bool
	}{
		{"b", "abc", false}, {"a|b", "ab", false}, {"a|ab", "ab", true}, {"a.*", "a\n", false}, {"a+", "a\n", false},
		{"(?m)a$", "a\n", false}, {`a\C*`, "a\n\xff\x00", true}, {`\C{2}`, "é", true}, {".", "é", false},
		{"\xff\x00", "\xff\x00", true}, {"\xff+", "\xff\xff", true}, {"é.", "éa", true}, {`\xff`, "\xff", true},
		{"[\x80-\xff]", "\xa0", true}, {"[^a]", "\xff", true}, {"\xc3", "\xc3\x83", false},
		{`\\C`, `\C`, true}, {`\Q\C\E\C`, "\\C\n", true}, {`a*\Q)\C`, `a)\C`, true}, {`[]\\]\C`, "]\n", true},
		{`[[:digit:]]\C`, "1\n", true}, {`\[\C\]`, "[\n]", true}, {"(?i)ab", "aB", true}, {"", "", true}, {"", "a", false},
	} {
		matches, _, err := compilePattern(t.Context(), []byte(c.pattern), maxInstructions)
		if err != nil || matches([]byte(c.subject)) != c.want {
			t.Errorf("%q on %q: want %v (error %v)", c.pattern, c.subject, c.want, err)
		}
	}
}

func nested(depth int) (t Tree) {
	for range depth {
		t = of(Chain, Tree{}, t)
	}
	return t
}

func TestBadTreesAreInvalid(t *testing.T) {
	label := text(Label, "l")
	for name, tree := range map[string]Tree{
		"unknown":           {Op: 99},
		"deep":              nested(MaxDepth + 1),
		"large":             text(ValueBitmask, strings.Repeat("x", MaxBytes)),
		"parts of a leaf":   of(StripValue, Tree{}),
		"short condition":   of(Condition, Tree{}),
		"sink in condition": of(Condition, Tree{}, of(Chain, of(Sink)), Tree{}),
		"two labels":        of(Chain, label, of(Interleave, label, Tree{})),
		"upper-case label":  text(Label, "L"),
		"long label":        text(Label, "0123456789abcdef"),
		"certain sample":    {Op: RowSample, Probability: 1},
		"NaN sample":        {Op: RowSample, Probability: math.NaN()},
		"colon":             text(FamilyRegex, "(?:a)"),
		"brackets":          text(ValueRegex, "a)(b"),
		"wildcard in class": text(ValueRegex, `[\C]`),
		"lone backslash":    text(ValueRegex, `a\`),
		"vast pattern":      text(ValueRegex, strings.Repeat("a{1000}b", 200)),
		"wide ranges":       text(ValueRegex, "(?i)"+strings.Repeat(`[B-\x{01e942}]`, 21)),
		"wide ranges apart": of(Chain, slices.Repeat([]Tree{text(ValueRegex, `(?i)[B-\x{1e942}]`)}, 21)...),
		"Unicode classes":   text(ValueRegex, "["+strings.Repeat(`\pL`, 501)+"]"),
		"no mask":           {Op: ValueBitmask},
		"negative offset":   count(RowOffset, -1),
		"zero limit":        count(ColumnLimit, 0),
	} {
		if err := Check(t.Context(), &tree); !errs.Is(err, errs.Invalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if err := Check(t.Context(), new(nested(MaxDepth))); err != nil {
		t.Errorf("the deepest tree allowed: %v", err)
	}
}

func TestDoublingIsRefused(t *testing.T) {
	tree := of(Chain)
	for range 64 {
		tree.Parts = append(tree.Parts, of(Interleave, Tree{}, Tree{}))
	}
	one := new(block.Block)
	one.AddSpan(block.Span{Block: sample(), To: 1})
	if _, err := apply(&tree, one, 0); !errs.Is(err, errs.Precondition) {
		t.Fatalf("got %v", err)
	}
}

// endsAfter is a context that ends once it has been looked at some number of times.
type endsAfter struct {
	context.Context
	looks int
}

func (c *endsAfter) Err() error {
	if c.looks--; c.looks < 0 {
		return context.Canceled
	}
	return nil
}

// Each of these would take from half a minute to hours on its one span.
func TestAProgramStopsWhenItsContextEnds(t *testing.T) {
	values := func(n, size int) *block.Block {
		b := new(block.Block)
		for i := range n {
			b.Add(&cell.Cell{Kind: cell.Put, Row: []byte("r"), Family: []byte("f"), Timestamp: int64(n - i), Value: bytes.Repeat([]byte("a"), size)})
		}
		return b
	}
	pattern := text(ValueRegex, strings.Repeat("(?:.*a){1000}", 15)+"b")
	doubling := slices.Repeat([]Tree{of(Interleave, Tree{}, Tree{})}, 20)
	for name, c := range map[string]struct {
		tree  Tree
		cells *block.Block
		looks int // Enough to reach the costly part.
	}{
		"one long value":   {pattern, values(1, 16<<20), 3},
		"in a condition":   {of(Condition, pattern, Tree{}, Tree{}), values(1, 16<<20), 3},
		"many short ones":  {text(ValueRegex, strings.Repeat("(?:a?){1000}", 15)+"b"), values(1<<20, 8), 3},
		"many interleaves": {of(Chain, append(doubling, slices.Repeat([]Tree{of(Interleave, count(RowOffset, 0))}, 9000)...)...), values(1, 1), 50},
		"a long bitmask":   {of(Chain, append(doubling, text(ValueBitmask, strings.Repeat("a", 20_000)), of(BlockAll))...), values(2, 20_000), 70},
	} {
		p, err := Compile(&endsAfter{t.Context(), c.looks}, &c.tree)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var out block.Block
		if err = p.Feed(block.Span{Block: c.cells, To: c.cells.Len()}, &out); err == nil {
			err = p.End(&out)
		}
		if !errors.Is(err, context.Canceled) || out.Len() > 0 {
			t.Errorf("%s: got %d cells, %v", name, out.Len(), err)
		}
	}
}

// Such subjects are matched through a reader.
func TestLongSubjectsMatchAsShortOnesDo(t *testing.T) {
	middle := strings.Repeat("ab\xff ", maxUncheckedSteps/8)
	for pattern, want := range map[string]bool{
		`x.*y`: true, `x(?:ab\xff )*y`: true, `x\C*\by`: true, `(?i)X.*Y$`: true, `x[^y]*y|z`: true,
		`x.*` + "\xff": false, `ab.*`: false, `x.*y.`: false, `x[a-z ]*y`: false,
	} {
		matches, _, err := compilePattern(t.Context(), []byte(pattern), maxInstructions)
		if err != nil {
			t.Fatal(err)
		}
		if short, long := matches([]byte("x"+middle[:4]+"y")), matches([]byte("x"+middle+"y")); short != want || long != want {
			t.Errorf("%q: %t for the short subject and %t for the long one", pattern, short, long)
		}
	}
}

func FuzzTree(f *testing.F) {
	for _, c := range cases {
		f.Add(codec.Marshal(c.tree), 5)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, cuts int) {
		var tree Tree
		if codec.Unmarshal(encoded, &tree) != nil {
			return
		}
		whole, wholeErr := apply(&tree, sample(), 0)
		cut, cutErr := apply(&tree, sample(), cuts)
		if wholeErr == nil && cutErr == nil && !tree.contains(RowSample) && whole != cut {
			t.Fatalf("%q whole, but %q when cut", whole, cut)
		}
	})
}

func BenchmarkFeed(b *testing.B) {
	const cells = 1000
	var in, out block.Block
	for i := range cells {
		in.Add(&cell.Cell{
			Kind: cell.Put, Row: fmt.Appendf(nil, "device-0001#%012d", i), Family: []byte("f"), Qualifier: []byte("reading"),
			Timestamp: int64(i), Value: make([]byte, 64),
		})
	}
	for name, tree := range map[string]Tree{
		"latest":    count(ColumnLimit, 1),
		"column":    of(Chain, text(FamilyRegex, "f"), text(QualifierRegex, "read.*")),
		"time":      {Op: TimeRange, From: cells / 2},
		"condition": of(Condition, Tree{Op: TimeRange, From: cells / 2}, Tree{}, of(BlockAll)),
	} {
		b.Run(name, func(b *testing.B) {
			p, _ := Compile(b.Context(), &tree)
			b.ReportAllocs()
			for b.Loop() {
				out.Reset()
				if p.Feed(block.Span{Block: &in, To: cells}, &out) != nil || p.End(&out) != nil {
					b.Fatal("failed")
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*cells), "ns/cell")
		})
	}
}
