package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
)

func TestCutsMayBeMoreThanAMessagesElements(t *testing.T) {
	for n, fits := range map[int]bool{0: true, 1_200_000: true, MaxCuts + 1: false} {
		sent := CreateTableRequest{Cuts: slices.Repeat(Cuts{[]byte("a"), nil, []byte("bc")}, n/3)}
		var got CreateTableRequest
		err := codec.Unmarshal(codec.Marshal(sent), &got)
		if fits != (err == nil) || fits && !slices.EqualFunc(got.Cuts, sent.Cuts, bytes.Equal) {
			t.Errorf("of %d cuts, %d arrived: %v", n, len(got.Cuts), err)
		}
	}
}

func FuzzCuts(f *testing.F) {
	f.Add([]byte("\x01a\x05bc"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var cuts Cuts
		if cuts.UnmarshalBinary(data) == nil && len(slices.Concat(cuts...))+len(cuts) > len(data) {
			t.Errorf("%q came of %q", cuts, data)
		}
	})
}
