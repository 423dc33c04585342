// Package instances says under which names of instances a gateway takes calls, and finds those in requests.
package instances

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"cloud.google.com/go/bigtable/admin/apiv2/adminpb"
	"golang.org/x/sync/singleflight"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// rereadEvery bounds the reads of etcd that stray callers can cause, and rereadTimeout how long they wait for one.
	rereadEvery   = 100 * time.Millisecond
	rereadTimeout = time.Second
)

// Taken refuses calls under names that the cluster does not take. They may be meant for one that had its address before.
type Taken struct {
	Own    string                // wire.InstanceOf the cluster.
	Lately func() wire.Instances // It may lag.
	Read   func(context.Context) (wire.Instances, error)

	rereading singleflight.Group
	last      atomic.Pointer[reading]
}

// reading is what one Read gave.
type reading struct {
	wire.Instances
	err   error
	began time.Time
}

// KnowsInstance reports whether a name is among those that it has lately heard of. It does not wait.
func (s *Taken) KnowsInstance(instance schema.Instance) bool {
	return s.Lately().Takes(instance, s.Own)
}

// CheckInstance reads the names again before it refuses one, so a name works as soon as it has been added.
func (s *Taken) CheckInstance(instance schema.Instance) error {
	if s.KnowsInstance(instance) {
		return nil
	}
	if now := s.since(time.Now()); now.err != nil || now.Takes(instance, s.Own) {
		return now.err
	}
	// Not NotFound, which a caller would take to be about its table. The message leaves out Own, or a stray caller might be given that.
	return errs.New(errs.Precondition, "the cluster at this address does not take calls for %s: check the address. "+
		"If it is right, use a name from 'tern instance list', or add this one with 'tern instance add'", instance)
}

// Names returns the ID of the cluster's own instance, and which others it takes now.
func (s *Taken) Names() (own string, others wire.Instances, _ error) {
	now := s.since(time.Now())
	return s.Own, now.Instances, now.err
}

// since returns a reading that began at a time or later.
func (s *Taken) since(asked time.Time) *reading {
	for {
		if last := s.last.Load(); last != nil && !last.began.Before(asked) {
			return last
		}
		_, _, _ = s.rereading.Do("", func() (any, error) {
			s.reread()
			return nil, nil
		})
	}
}

func (s *Taken) reread() {
	if last := s.last.Load(); last != nil {
		time.Sleep(time.Until(last.began.Add(rereadEvery)))
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), rereadTimeout)
	defer cancel()
	instances, err := s.Read(ctx)
	if err != nil {
		err = errs.New(errs.Unreachable, "this gateway cannot ask the masters which instances the cluster takes: %v", err)
	}
	s.last.Store(&reading{instances, err, began})
}

// Check asks check about each instance in a request. It leaves a malformed name to the handler, which says what is wrong with it.
func Check(request any, check func(schema.Instance) error) error {
	for _, name := range namesIn(request) {
		if instance := instanceIn(name); instance != "" {
			if err := check(instance); err != nil {
				return err
			}
		}
	}
	return nil
}

// instanceIn returns the instance that a full name begins with, or "".
func instanceIn(name string) schema.Instance {
	rest, more := name, false
	for range 4 { // The parts of projects/P/instances/I.
		_, rest, more = strings.Cut(rest, "/")
	}
	if more {
		name = name[:len(name)-len(rest)-1]
	}
	if name == "" || translate.CheckInstance(name) != nil {
		return ""
	}
	return schema.Instance(name)
}

// namesIn returns the full names of what a request is about. Some are empty.
func namesIn(request any) [2]string {
	switch r := request.(type) {
	case interface{ GetTableName() string }:
		return [2]string{r.GetTableName()}
	case *adminpb.UpdateTableRequest:
		return [2]string{r.GetTable().GetName()}
	case *adminpb.UpdateBackupRequest:
		return [2]string{r.GetBackup().GetName()}
	case *adminpb.CreateBackupRequest:
		return [2]string{r.Parent, r.GetBackup().GetSourceTable()}
	case *adminpb.CopyBackupRequest:
		return [2]string{r.Parent, r.SourceBackup}
	case *adminpb.RestoreTableRequest:
		return [2]string{r.Parent, r.GetBackup()}
	case *adminpb.ListClustersRequest:
		return [2]string{strings.TrimSuffix(r.Parent, translate.EveryInstance)}
	case *adminpb.ListAppProfilesRequest:
		return [2]string{strings.TrimSuffix(r.Parent, translate.EveryInstance)}
	case interface{ GetParent() string }:
		return [2]string{r.GetParent()}
	case interface{ GetName() string }:
		return [2]string{r.GetName()}
	}
	return [2]string{}
}
