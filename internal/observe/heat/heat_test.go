package heat

import (
	"fmt"
	"testing"

	"github.com/terntables/tern/internal/model/keys"
)

func TestASmallClusterIsDrawnExactly(t *testing.T) {
	// A column is pairs of a key and a load, all on one server.
	column := func(pairs ...any) Column {
		var loads []float32
		for i := 1; i < len(pairs); i += 2 {
			loads = append(loads, float32(pairs[i].(int)))
		}
		return Condense(Sample(loads, func(i int) []byte { return []byte(pairs[2*i].(string)) }))
	}
	columns := []Column{
		column("table-01", 1, "table-02", 2, "table-02m", 900),
		column("table-01", 1, "table-02", 2, "table-02m", 400, "table-02t", 500), // A split,
		column("table-01", 1, "table-02", 3, "table-02t", Unmeasured),            // a merge and a move,
		column("table-01", 1), // and a dropped table.
		nil,
	}
	for r, want := range map[string]string{
		"":         "[table-01 table-02 table-02m table-02t] 0+1:1 1+1:2 2+2:900 | 0+1:1 1+1:2 2+1:400 3+1:500 | 0+1:1 1+2:3 3+1:500 | 0+1:1 | |",
		"table-01": "[table-01] 0+1:1 | 0+1:1 | 0+1:1 | 0+1:1 | |",
		"table-03": "[] | | | | |",
	} {
		m := Draw(columns, keys.Prefix([]byte(r)))
		got := fmt.Sprintf("%s", m.Starts)
		for _, patches := range m.Columns {
			for _, p := range patches {
				got += fmt.Sprintf(" %d+%d:%v", p.Row, p.Rows, p.Load)
			}
			got += " |"
		}
		if got != want {
			t.Errorf("the map of %q is\n%s, not\n%s", r, got, want)
		}
	}
}

func TestSamplesAndColumnsAreBounded(t *testing.T) {
	var samples []Band
	for server, tablets := range []int{0, 1, SampleSize, SampleSize + 1, 100, 2000, 100_000} {
		loads := make([]float32, tablets)
		for i := range loads {
			loads[i] = float32(i * 7919 % 101)
		}
		sample := Sample(loads, func(i int) []byte { return fmt.Appendf(nil, "%08d%d%4000d", i, server, 0) })
		if len(sample) != min(tablets, SampleSize) || len(sample) > 0 && len(sample[0].Key) > MaxKeyBytes {
			t.Errorf("%d tablets give a sample of %d", tablets, len(sample))
		}
		samples = append(samples, sample...)
	}
	if c := Condense(samples); len(c) > Rows*3/2+1 || len(Draw([]Column{c}, keys.Range{}).Starts) > Rows {
		t.Errorf("a column has %d bands", len(c))
	}
}

func BenchmarkSample(b *testing.B) {
	loads := make([]float32, 2000)
	for i := range loads {
		loads[i] = float32(i * 7919 % 101)
	}
	for b.Loop() {
		Sample(loads, func(int) []byte { return nil })
	}
}
