package replication

import (
	"context"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
)

// compare lists a volume's segments, and the sorted files on those pages whose sums differ. While a member is
// catching up, it lists only as many of those as a job can deal with.
func (rm *Manager) compare(ctx context.Context, s *usageReport, v files.Volume, catchingUp bool) *volumeListing {
	vl := rm.compile(ctx, s, v, storerpc.ListRequest{Sums: true})
	var takesCopies [registry.Copies]bool
	for i, n := range v.Nodes {
		takesCopies[i] = catchingUp && !n.Excused()
	}
	if pages := vl.choosePages(takesCopies); len(pages) > 0 {
		rm.relist(ctx, vl, storerpc.ListRequest{Volume: v.ID, Pages: pages})
	}
	return vl
}

// difference is a page on which the nodes do not agree.
type difference struct {
	page    uint8
	unsound bool
	lacked  int // At least so many copies are to be made.
}

// choosePages returns the pages to list, given the listings' sums, and counts what that leaves out.
// Once it has found a job's worth of copies for the members that take them, it defers the rest, but no damage.
func (vl *volumeListing) choosePages(takesCopies [registry.Copies]bool) (pages []uint8) {
	sums := make([][storerpc.Pages]storerpc.PageSum, len(vl.listings))
	for i, l := range vl.listings {
		for _, sum := range l.sums {
			sums[i][sum.Page] = sum
		}
	}
	var model [storerpc.Pages]storerpc.PageSum
	if i := slices.IndexFunc(vl.listings[:registry.Copies], func(l listing) bool { return l.err == nil }); i >= 0 {
		model = sums[i]
	}
	var differences []difference
	for page := range storerpc.Pages {
		d, differs, most := difference{page: uint8(page)}, false, 0
		for i, l := range vl.listings {
			sum, want := sums[i][page], model[page]
			if i >= registry.Copies {
				want = storerpc.PageSum{}
			}
			differs = differs || l.err == nil && sum != want
			d.unsound, most = d.unsound || sum.Unsound, max(most, sum.Files)
		}
		for i, takes := range takesCopies {
			if takes && vl.listings[i].err == nil {
				d.lacked += most - sums[i][page].Files
			}
		}
		if differs || d.unsound {
			differences = append(differences, d)
		} else {
			vl.alike += most
		}
	}
	slices.SortStableFunc(differences, func(a, b difference) int { return b.lacked - a.lacked })
	found := 0
	for _, d := range differences {
		if found >= registry.Quorum*maxJobFiles && d.lacked > 0 && !d.unsound { // Two members may lack the same files.
			vl.deferred += d.lacked
		} else {
			pages, found = append(pages, d.page), found+d.lacked
		}
	}
	return pages
}

func (vl *volumeListing) allMembersAnswered() bool {
	return !slices.ContainsFunc(vl.listings[:registry.Copies], func(l listing) bool { return l.err != nil })
}

// representative returns one subject that stands for all the files that are alike, if there are any. It has no file's name.
// Nothing can be done for those files, but they lack a copy while a member is out of reach.
func (vl *volumeListing) representative(volume ids.Volume) []*subject {
	if vl.alike == 0 {
		return nil
	}
	s := &subject{name: storefmt.Sorted(ids.File{Volume: volume}), others: vl.alike - 1}
	s.read(vl)
	for i := range registry.Copies {
		if s.copies[i].fault == Missing {
			s.copies[i].fault = ""
		}
	}
	return []*subject{s}
}
