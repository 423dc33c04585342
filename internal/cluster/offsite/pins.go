package offsite

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/storage/files"
)

// A point may name files of another copy, and the pin that keeps them. Before it does, a claim is written beside that pin, with the
// URL of the point's folder. So the need is recorded where the files are, and outlives the cluster and its choice of folder.

const (
	pinsFolder = "pins/"
	// claimMark is between the name of a pin and the rest of its claim's.
	claimMark = ".for-"
	// endedMark comes before the Ended of a pin's point, in its name.
	endedMark = "-at-"
	// claimedSuffix ends the name of a pin whose cluster writes claims.
	claimedSuffix = "-c"
)

// ErrNeeded says that a pin must stay.
var ErrNeeded = errors.New("the copy is still needed")

// NewPin returns a name for a cluster's pin of a point, or of another pin. The name says when the point ended,
// so that a collector, which knows only the name, keeps no other point's objects in its place.
func NewPin(cluster, original string) string {
	pin := pinsFolder + cluster + "-" + rand.Text()[:8]
	if ended, known := endedOf(original); known {
		pin += endedMark + strconv.FormatInt(ended, 10)
	}
	return pin + claimedSuffix
}

// endedOf takes the name of a point, a pin or a claim. A pin from before cluster version 7 does not tell.
func endedOf(name string) (ended int64, known bool) {
	if n, ok := parsePointName(name); ok {
		return n.Ended, true
	}
	_, text, _ := strings.Cut(strings.TrimSuffix(PinOf(name), claimedSuffix), endedMark)
	ended, err := strconv.ParseInt(text, 10, 64)
	return ended, err == nil
}

// PredatesClaims reports whether points may name a pin although their copy has no claim beside it.
func PredatesClaims(pin string) bool { return !strings.HasSuffix(pin, claimedSuffix) }

// PinOf returns the pin that a claim is about, and a pin as it is.
func PinOf(name string) string {
	pin, _, _ := strings.Cut(name, claimMark)
	return pin
}

// Pins lists the pins and their claims, each of which keeps a point.
func (f Folder) Pins(ctx context.Context) (pins []string, _ error) {
	for listed, err := range f.list(ctx, pinsFolder, pageNames) {
		if err != nil {
			return nil, err
		}
		pins = append(pins, pinsFolder+listed.Name)
	}
	return pins, nil
}

// storeClockSlack is how far the clocks of one store's machines may differ.
const storeClockSlack = time.Minute

// MarkForUndatedPins calls need with every object that is older than a pin whose name does not date its point. Such a pin may have
// been overwritten with another point, and nothing would show that. But its own point was complete before it was first written.
func (f Folder) MarkForUndatedPins(ctx context.Context, need func(Object)) error {
	var latest time.Time
	for pin, err := range f.list(ctx, pinsFolder, pageNames) {
		if err != nil {
			return err
		}
		if _, dated := endedOf(pinsFolder + pin.Name); !dated && pin.Written.After(latest) {
			latest = pin.Written
		}
	}
	if latest.IsZero() {
		return nil
	}
	return f.eachObject(ctx, func(o Object, written time.Time) {
		if written.Sub(latest) <= storeClockSlack {
			need(o)
		}
	})
}

// Pin keeps all that a point needs until the pin is deleted. The original is that point, or another pin of it.
//
// A collector deletes points, then lists the pins, and then deletes what neither needs. Pin writes,
// and then sees that the original is still there. So one of the two sees the other, whatever pauses.
func (f Folder) Pin(ctx context.Context, original, pin string) error {
	object, err := f.read(ctx, original)
	if err != nil {
		return err
	}
	point, err := Decode[Point](object)
	if err == nil {
		err = point.requireName(original)
	}
	if err != nil {
		return f.blame(original, err)
	}
	if err := f.Write(ctx, pin, object); err != nil {
		return err
	}
	return f.Require(ctx, original)
}

// Claim records that points of the copy at a URL may name a pin. It fails with errs.Corrupt if the pin is missing or damaged.
func (f Folder) Claim(ctx context.Context, pin, url string) error {
	point, err := f.Point(ctx, pin)
	if err != nil || url == f.URL {
		return err
	}
	hash := sha256.Sum256([]byte(url))
	claim := fmt.Sprintf("%s%s%x", pin, claimMark, hash[:8])
	if _, err := f.Point(ctx, claim); !errs.Is(err, errs.Corrupt) {
		return err
	}
	point.ClaimedBy = url
	return f.Write(ctx, claim, Encode(point))
}

// Unpin deletes a pin and its claims. It fails with ErrNeeded if a point names it, in a copy that has a claim or in one of some others.
func (f Folder) Unpin(ctx context.Context, fc *files.Client, pin string, urls ...string) error {
	claims, err := f.Pins(ctx)
	if err != nil {
		return err
	}
	claims = slices.DeleteFunc(claims, func(name string) bool { return !strings.HasPrefix(name, pin+claimMark) })
	spared := map[string]bool{}
	for _, claim := range claims {
		point, err := f.Point(ctx, claim)
		if err == nil {
			err = requireUnnamed(ctx, fc, point.ClaimedBy, pin)
		}
		if errors.Is(err, ErrNeeded) {
			return err
		} else if err != nil {
			return errs.New(errs.Precondition, "a copy that may need %s/%s cannot be read: %w. If it is gone for good, delete the object %s", f.URL, pin, err, claim)
		}
		spared[point.ClaimedBy] = true
	}
	for _, url := range urls {
		if spared[url] {
			continue
		}
		if err := requireUnnamed(ctx, fc, url, pin); err != nil {
			return err
		}
	}
	return f.Delete(ctx, append([]string{pin}, claims...))
}

// requireUnnamed fails with ErrNeeded if a point of the copy at a URL names a pin, even one that is only pinned.
func requireUnnamed(ctx context.Context, fc *files.Client, url, pin string) error {
	f, err := Open(fc, url)
	if err != nil {
		return err
	}
	var names []string
	for name, err := range f.Points(ctx) {
		if err != nil {
			return err
		}
		names = append(names, name.String())
	}
	pins, err := f.Pins(ctx) // After the points: see Pin.
	if err != nil {
		return err
	}
	names = append(names, pins...)
	slices.Reverse(names) // The oldest are the likeliest.
	return parallel.Try(ctx, CallsAtOnce, names, func(ctx context.Context, name string) error {
		point, err := f.Point(ctx, name)
		switch {
		case errs.Is(err, errs.Corrupt):
			if _, look := f.Get(ctx, name, 0, 1); errs.Is(look, errs.NotFound) { // It has just been collected.
				return nil
			}
		case err == nil && slices.ContainsFunc(point.Sources, func(s Source) bool { return s.Pin == pin }):
			return errs.New(errs.Precondition, "%w: the copy %s has %s, which names its files. If that copy has been given up, delete its folder", ErrNeeded, url, name)
		}
		return err
	})
}
