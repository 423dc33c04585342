package assign

import (
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
)

// importedSegments returns those of a log in an off-site copy, or nil if it has yet to hear of them. It asks in the
// background, and has the catalog searched again afterwards: the recovery of other tablets must not wait for the copy.
func (a *Assigner) importedSegments(log ids.Incarnation) []wal.Segment {
	known, asked := a.imported.LoadOrStore(log, []wal.Segment(nil))
	if !asked {
		a.Go(func() {
			segments, err := offsite.ImportedSegments(a.Ctx, a.Registry, a.Files, log)
			if a.Note("reading a log of an off-site copy", err); err != nil {
				a.imported.Delete(log)
				return
			}
			a.imported.Store(log, segments)
			a.Reassign()
		})
	}
	return slices.Clone(known.([]wal.Segment))
}

func whyReplayed(log ids.Incarnation, owner wire.Owner) string {
	if log.Imported() {
		return "they are being restored from an off-site copy"
	}
	return owner.Name + " was fenced while it had them"
}
