package tabletgroup

import (
	"testing"

	"github.com/terntables/tern/internal/rpc/wire"
)

func TestPiecesAreNotSizedByAMeanThatLacksTheServersOwnLoad(t *testing.T) {
	var tg Group
	tg.totals.Store(&totals{load: 1_200_000})
	for mean, want := range map[float64]float64{0: 100_000, 1_000_000: 250_000} {
		tg.advice.Store(&Advice{Settings: wire.Settings{Automatic: true}, MeanLoad: mean, Servers: 3})
		if got := tg.pieceLoad(); got != want {
			t.Errorf("with a mean of %v, tablets are cut to a load of %v, not %v", mean, got, want)
		}
	}
}
