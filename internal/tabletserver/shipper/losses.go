package shipper

import (
	"context"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// audit fails if the bucket has lost something that a part could name. That is then sent again, or no longer named.
func (s *session) audit(ctx context.Context, chosen []published) error {
	all := s.inventory(chosen)
	behind, lost := s.auditor.check(ctx, s.round, all)
	s.round.auditsBehind = behind
	var failure error
	for object, why := range lost {
		s.disbelieve(object, why)
		if _, needed := all[object]; needed { // Otherwise it may have been collected.
			s.group.Logger.Error("an off-site copy has lost an object, which is sent again if the cluster has it", "event", "storage", "object", object, "why", why)
			failure = errs.New(errs.Busy, "%v is missing or damaged: %s", object, why.Error())
		}
	}
	return failure
}

func (s stored) String() string {
	if s.isFile() {
		return offsite.FileObject(s.file).String()
	}
	return s.object.String()
}

// inventory lists all that the next part could name without uploading it.
func (s *session) inventory(chosen []published) inventory {
	all, rows := inventory{}, map[*catalog.Row]bool{}
	for _, row := range s.group.CommittedRows() {
		rows[row] = true
	}
	for _, p := range chosen {
		rows[p.row] = true
	}
	for _, p := range s.published {
		rows[p.row], all[stored{object: p.ref.Pack}] = true, s.packs[p.ref.Pack].Fingerprint
	}
	for _, c := range s.log.current().chunks {
		all[stored{object: c.Object}] = c.Fingerprint
	}
	named := map[ids.File]bool{}
	for row := range rows {
		for i := range row.Contents.Slices {
			section := row.Contents.Slices[i].Section
			if named[section.File] = true; s.files.state(section.File).copied {
				file := stored{file: section.File}
				all[file] = offsite.Fingerprint{Bytes: max(all[file].Bytes, section.Offset+section.Length+storefmt.TrailerBytes)}
			}
		}
	}
	s.files.keepOnly(named)
	return all
}

// disbelieve forgets all that rests on an object.
func (s *session) disbelieve(lost stored, why error) {
	if lost.isFile() {
		s.files.lose(lost.file, why)
	}
	s.log.lose(lost.object)
	maps.DeleteFunc(s.published, func(_ tabletID, p published) bool {
		return p.ref.Pack == lost.object || slices.Contains(slices.Collect(p.row.Contents.Files()), lost.file)
	})
}
