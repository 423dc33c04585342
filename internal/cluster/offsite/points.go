package offsite

import (
	"context"
	"fmt"
	"iter"
	"math"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/s3"
)

const (
	pointsFolder = "points/"
	// firstPoints are listed at once, though most callers want one. Fewer would not show a listing that is out of order.
	firstPoints = 16
	// pointFormat begins with the complement of the number, so that the newest point is listed first.
	pointFormat = "%016x-%d-%d-%x"
)

// PointName tells enough of a point to choose or retire it unread.
type PointName struct {
	Number uint64 // A point with a higher one began after this one ended.
	Ended  int64
	Run    int64  // The run count at its end.
	Token  uint64 // Random.
}

func (n PointName) String() string {
	return pointsFolder + fmt.Sprintf(pointFormat, ^n.Number, n.Ended, n.Run, n.Token)
}

// parsePointName is the inverse of String.
func parsePointName(name string) (n PointName, ok bool) {
	_, _ = fmt.Sscanf(name, pointsFolder+pointFormat, &n.Number, &n.Ended, &n.Run, &n.Token) // The comparison below finds every failure.
	n.Number = ^n.Number
	return n, n.String() == name
}

// requireName fails if the name is that of another point, or of a pin of another.
func (p *Point) requireName(name string) error {
	if ended, known := endedOf(name); known && ended != p.Ended {
		return errAnothers
	}
	return nil
}

// Points yields the points, newest first.
func (f Folder) Points(ctx context.Context) iter.Seq2[PointName, error] {
	return func(yield func(PointName, error) bool) {
		for listed, err := range f.list(ctx, pointsFolder, firstPoints) {
			if n, ok := parsePointName(pointsFolder + listed.Name); (err != nil || ok) && !yield(n, err) {
				return
			}
		}
	}
}

// Newest returns the last point that ended before a time, in microseconds. It fails with errs.NotFound if there is none.
func (f Folder) Newest(ctx context.Context, before int64) (PointName, error) {
	var oldest PointName
	for name, err := range f.Points(ctx) {
		if err != nil || name.Ended < before {
			return name, err
		}
		oldest = name
	}
	if oldest.Number == 0 {
		return PointName{}, errs.New(errs.NotFound, "%s has no complete point", f.URL)
	}
	return PointName{}, errs.New(errs.NotFound, "%s has no point that ended before %s: its oldest ended at %s", f.URL, Timestamp(before), Timestamp(oldest.Ended))
}

// Timestamp shows a time that is in microseconds.
func Timestamp(micros int64) string { return time.UnixMicro(micros).UTC().Format(time.RFC3339Nano) }

// Choice is the point that a cluster is to be founded from.
type Choice struct {
	URL    string
	Before int64 // As for Folder.Newest. Zero chooses the newest of all.
}

// Read finds the point. It writes nothing. The caller names the pin, once it knows the new cluster's ID.
func (c Choice) Read(ctx context.Context) (*registry.Restoring, error) {
	url := strings.TrimRight(c.URL, "/")
	store, err := s3.OpenStore(ctx, url)
	if err != nil {
		return nil, err
	}
	if c.Before == 0 {
		c.Before = math.MaxInt64
	}
	folder := Folder{url, store}
	name, err := folder.Newest(ctx, c.Before)
	if errs.Is(err, errs.NotFound) {
		if copies := folder.copiesWithin(ctx); len(copies) > 0 {
			err = fmt.Errorf("%w, but it holds these copies: %s", err, strings.Join(copies, ", "))
		}
	}
	if err != nil {
		return nil, err
	}
	point, err := folder.Point(ctx, name.String())
	if err != nil {
		return nil, fmt.Errorf("reading the point that ended at %s: %w", Timestamp(name.Ended), err)
	}
	instances, err := point.Instances.Changed(wire.InstancesChange{Add: []string{wire.InstanceOf(point.Cluster)}})
	if err != nil { // The list is full.
		instances = point.Instances
	}
	origin := &registry.Origin{Point: point.OffsitePoint, Instances: instances}
	return &registry.Restoring{Source: registry.Source{Volume: ids.FirstOffsite, URL: url, Original: name.String(), Origin: origin}, Time: point.Time}, nil
}

// copiesWithin describes the copies that were started at f's URL, for somebody who has lost their names with the site.
func (f Folder) copiesWithin(ctx context.Context) (copies []string) {
	const mostFolders = 50
	after := ""
	for range mostFolders {
		page, _ := f.Page(ctx, "", after, 1)
		if len(page) == 0 {
			break
		}
		name, _, _ := strings.Cut(page[0].Name, "/")
		after = name + "0" // The character after the slash.
		store, err := s3.OpenStore(ctx, f.URL+"/"+name)
		if err != nil {
			continue
		}
		if newest, err := (Folder{Store: store}).Newest(ctx, math.MaxInt64); err == nil {
			copies = append(copies, fmt.Sprintf("%s/%s (as of %s)", f.URL, name, Timestamp(newest.Ended)))
		}
	}
	return copies
}
