package httpapi

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc/access"
)

const (
	// A body of up to smallBytes needs no room: the limits on calls bound those.
	smallBytes = 64 << 10
	// One of up to modestBytes has a room of its own, so that it does not wait for long uploads.
	// One of unknown length gets room for modestBytes, and only if it has more for all that it may have.
	// Bodies that got their room bit by bit could fill it between them, and none finish.
	modestBytes = 1 << 20
	// maxSilence is how long an upload may bring nothing while others need its room. It outlasts several retransmissions.
	maxSilence = 5 * time.Second
	// maxUpload sets the least pace while others need the room: that at which an upload would fill its share in this time.
	maxUpload = 3 * time.Minute
)

// bodies is the room for those of requests, from before they are read until they are answered. Parsed, they take a few times as much.
type bodies struct {
	modest, large *room
	// straggler is the one upload that need not keep the least pace. Otherwise slow ones that are retried would evict each other for ever.
	straggler *atomic.Pointer[call]
}

func newBodies() bodies {
	return bodies{
		straggler: new(atomic.Pointer[call]),
		modest:    newRoom("bytes of requests", shares{24 * modestBytes, 16 * modestBytes, 4 * modestBytes, 16 * modestBytes}, maxSilence+maxUpload),
		large:     newRoom("bytes of large requests", shares{3 * maxBodyBytes, 2 * maxBodyBytes, maxBodyBytes / 4, 2 * maxBodyBytes}, maxSilence+maxUpload),
	}
}

// read takes room for a body of at most limit bytes, and reads it.
func (b bodies) read(c *call, w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	type step struct {
		room *room
		size int64
	}
	steps := []step{{nil, smallBytes}, {b.large, r.ContentLength}}
	if r.ContentLength < 0 {
		steps = []step{{nil, smallBytes}, {b.modest, modestBytes}, {b.large, limit}}
	} else if r.ContentLength <= modestBytes {
		steps[1].room = b.modest
	}
	defer b.straggler.CompareAndSwap(c, nil)
	who := access.CallerOf(r.Context())
	spare := func() bool { return b.spare(c, who) }
	var body bytes.Buffer
	for _, next := range steps {
		if max(r.ContentLength, int64(body.Len())) > limit {
			break
		}
		if next.room != nil {
			c.caller.Expect(maxWriteWait, 0) // After that it makes way for those who need its place.
			if err := next.room.takeAmount(c, who, &c.sender, next.size); err != nil {
				return nil, err
			}
			c.caller.Arrived()
			if err := budget.ProcessHeap.AdmitWithin(c.ctx, int(next.size), maxWriteWait); err != nil {
				return nil, errs.New(errs.Busy, "%w", err)
			}
			body.Grow(int(next.size) - body.Len() + 2*bytes.MinRead)
		}
		err := c.transfer(http.NewResponseController(w).SetReadDeadline, func() error {
			defer c.sender.Arrived()
			_, err := body.ReadFrom(&upload{io.LimitReader(r.Body, next.size+1-int64(body.Len())), c, spare, next.size, time.Now().Add(maxSilence)})
			return err
		})
		switch {
		case errors.Is(context.Cause(c.ctx), errMadeWay):
			return nil, errMadeWay
		case err != nil:
			return nil, invalid("the body broke off: %w", err)
		case int64(body.Len()) <= next.size:
			c.caller.Expect(fairWait, body.Len())
			return body.Bytes(), nil
		}
	}
	return nil, invalid("the body has over %d MiB: send it in several requests", limit>>20)
}

// spare reports whether a call is the straggler, which it becomes if there is none.
// It may then take any time, so it leaves the share of a token that has a limit: that has room for only one large body.
func (b bodies) spare(c *call, who access.Caller) bool {
	if !b.straggler.CompareAndSwap(nil, c) && b.straggler.Load() != c {
		return false
	}
	b.large.leaveShare(who, &c.sender)
	return true
}

// upload is a body whose call has stalled if nothing comes, or it has fallen behind the least pace.
type upload struct {
	io.Reader
	call  *call
	spare func() bool
	size  int64
	due   time.Time // What has come is enough until then.
}

func (u *upload) Read(p []byte) (int, error) {
	left := min(maxSilence, time.Until(u.due))
	if left < maxSilence/2 && u.spare() {
		left = maxSilence
	}
	u.call.caller.Expect(left, 0)
	u.call.sender.Expect(left, 0)
	n, err := u.Reader.Read(p)
	u.due = u.due.Add(maxUpload * time.Duration(n) / time.Duration(u.size))
	return n, err
}
