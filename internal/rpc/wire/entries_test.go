package wire

import (
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestEntriesAreTheListThatTheCodecMakes(t *testing.T) {
	r := testkit.Rand(t)
	for range 300 {
		want, least := make([]int, r.IntN(1<<r.IntN(18))), -r.IntN(8)/7
		for i, most := 0, 20+r.IntN(6); i < len(want); i++ {
			want[i] = least + r.IntN(most)
		}
		var byCodec []int
		var byHand, byBoth Entries
		testkit.Check(t, codec.Unmarshal(codec.Marshal(Entries(want)), &byCodec))
		testkit.Check(t, codec.Unmarshal(codec.Marshal(want), &byHand))
		testkit.Check(t, codec.Unmarshal(codec.Marshal(Entries(want)), &byBoth))
		if !slices.Equal(byCodec, want) || !slices.Equal(byHand, want) || !slices.Equal(byBoth, want) {
			t.Fatalf("%d entries came back as %d, %d and %d, or changed", len(want), len(byCodec), len(byHand), len(byBoth))
		}
	}
}
