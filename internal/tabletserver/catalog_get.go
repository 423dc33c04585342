package tabletserver

import (
	"bytes"
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
)

// getRows answers catalog.Get, for the keys that lie in the same tablet as the first.
func (s *server) getRows(ctx context.Context, request *[][]byte) (*[][]byte, error) {
	in, err := s.incarnation()
	if err != nil {
		return nil, err
	}
	wanted := *request
	if len(wanted) == 0 || !slices.IsSortedFunc(wanted, bytes.Compare) {
		return nil, errs.New(errs.Invalid, "malformed request: the keys are missing, or out of order")
	}
	snapshot, err := in.groups[ids.CatalogGroup].Snapshot(ids.Catalog, wanted[0], false)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	var here []keys.Range
	for _, key := range wanted {
		if snapshot.Tablet.Contains(key) {
			here = append(here, keys.Single(key))
		}
	}
	cells := snapshot.Scan(ctx, keys.NewSet(here...), tablet.ScanOptions{})
	defer cells.Close()
	stored, size := make([][]byte, len(here)), 0
	for c, err := range block.Cells(cells) {
		if err != nil {
			return nil, err
		}
		i, _ := slices.BinarySearchFunc(wanted, c.Row, bytes.Compare)
		if stored[i], size = slices.Clone(c.Value), size+len(c.Value); size >= listBytes {
			stored = stored[:i+1]
			break
		}
	}
	return &stored, snapshot.Confirm(ctx)
}
