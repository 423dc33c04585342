package split

import (
	"bytes"
	"slices"

	"github.com/terntables/tern/internal/model/keys"
)

const (
	// MaxPieces bounds one split. The pieces can split again at once.
	MaxPieces = 16
	// minSamples is the least that each of the two samples must hold.
	minSamples = 64
)

// obstacle is why no cut would divide a tablet's load.
type obstacle uint8

const (
	// noObstacle means that there are cuts, or too little is known.
	noObstacle obstacle = iota
	// hotRow means that most requests are for one row.
	hotRow
	// movingEdge means that the keys move on, as when they begin with a time. The
	// load would leave every piece but one.
	movingEdge
)

// findCuts returns cuts that divide a tablet's load into about so many pieces, or
// else the obstacle and a key near it. It is given the keys of some requests from
// an earlier and from a later period, and sorts them.
//
// The earlier sample proposes cuts and the later one judges them. So a cut is
// made only if it would have been of use, had it been made a moment ago.
func findCuts(earlier, later [][]byte, pieces int) (cuts [][]byte, _ obstacle, near []byte) {
	if len(earlier) < minSamples || len(later) < minSamples {
		return nil, noObstacle, nil
	}
	slices.SortFunc(earlier, bytes.Compare)
	slices.SortFunc(later, bytes.Compare)
	pieces = min(max(pieces, 2), MaxPieces)
	share := len(later) / pieces
	passed := 0 // The later requests that lie before the last cut.
	for i := 1; i < len(earlier); i++ {
		if bytes.Equal(earlier[i-1], earlier[i]) {
			continue
		}
		// The shortest key between the two keeps rows with a common prefix together.
		cut := earlier[i][:keys.Shared(earlier[i-1], earlier[i])+1]
		before, _ := slices.BinarySearchFunc(later, cut, bytes.Compare)
		next := len(later)
		if j, _ := slices.BinarySearchFunc(earlier, keys.After(earlier[i]), bytes.Compare); j < len(earlier) {
			next, _ = slices.BinarySearchFunc(later, earlier[j], bytes.Compare)
		}
		// A small piece is worth having if the next key would make it too large.
		full := before-passed >= share || before-passed >= share/2 && next-passed > 2*share
		if full && len(later)-before >= share/2 && len(cuts) < pieces-1 {
			cuts, passed = append(cuts, cut), before
		}
	}
	if len(cuts) > 0 {
		return cuts, noObstacle, nil
	}
	median := later[len(later)/2]
	if _, old := slices.BinarySearchFunc(earlier, median, bytes.Compare); old {
		return nil, hotRow, median
	}
	return nil, movingEdge, median
}

// outgrowth returns the shares of the later sample that lie below and above all of
// the earlier one, if they are more than chance. Both samples must be sorted.
func outgrowth(earlier, later [][]byte) (below, above float64) {
	const chance = 5 // Of two like samples, one outruns the other by more in one case of 64.
	share := func(n int) float64 { return float64(max(n-chance, 0)) / float64(len(later)) }
	from, _ := slices.BinarySearchFunc(later, earlier[0], bytes.Compare)
	to, _ := slices.BinarySearchFunc(later, keys.After(earlier[len(earlier)-1]), bytes.Compare)
	return share(from), share(len(later) - to)
}
