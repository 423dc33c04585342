package tabletserver

import (
	"testing"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
)

func TestBlocksKeepTheirFirstFormatWhileAnEarlierNodeMayReadThem(t *testing.T) {
	for cluster, want := range map[registry.Version]block.Version{0: block.Version1, 3: block.Version1, 4: block.Version2} {
		var s server
		s.version.Store(int64(cluster))
		if got := s.blockVersion(); got != want {
			t.Errorf("a cluster of version %d gets blocks of version %d", cluster, got)
		}
	}
}
