package wire

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestCutsMayBeMoreThanAMessagesElements(t *testing.T) {
	for n, fits := range map[int]bool{0: true, 1_200_000: true, MaxCuts + 1: false} {
		sent := slices.Repeat([][]byte{[]byte("a"), {0}, []byte("bc")}, n/3)
		var request CreateTableRequest
		testkit.Check(t, codec.Unmarshal(codec.Marshal(CreateTableRequest{Cuts: Cuts{}.Append(sent...)}), &request))
		var got [][]byte
		err := request.Cuts.Each(func(cut []byte) { got = append(got, cut) })
		if fits != (err == nil) || fits && !slices.EqualFunc(got, sent, bytes.Equal) {
			t.Errorf("of %d cuts, %d arrived: %v", n, len(got), err)
		}
	}
}

// B263. A request is decoded before its caller's rights are judged.
func TestCutsDoNotSwellWhenTheyAreDecoded(t *testing.T) {
	encoded := codec.Marshal(map[string]any{"Cuts": bytes.Repeat([]byte("\x01a"), 1<<20)})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	testkit.Check(t, codec.Unmarshal(encoded, new(CreateTableRequest)))
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 3*uint64(len(encoded)) {
		t.Errorf("decoding %d bytes took %d", len(encoded), took)
	}
}

func FuzzCuts(f *testing.F) {
	f.Add([]byte("\x01a\x05bc"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var cuts [][]byte
		if Cuts(data).Each(func(cut []byte) { cuts = append(cuts, cut) }) == nil && len(slices.Concat(cuts...))+len(cuts) > len(data) {
			t.Errorf("%q came of %q", cuts, data)
		}
	})
}
