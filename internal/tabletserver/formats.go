package tabletserver

import (
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/block"
)

// blockVersion returns the latest format of blocks that every node of the cluster can read.
func (s *server) blockVersion() block.Version {
	if s.clusterVersion() < registry.Journals {
		return block.Version1
	}
	return block.Version2
}
