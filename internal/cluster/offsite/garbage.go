package offsite

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	garbageFolder = "garbage/"
	garbageFormat = "%016x-%d-%x"
	// objectBytes is the size of an Object in a list of garbage.
	objectBytes = 1 + 8 + 8
)

// GarbageName names a list of objects that no point needs from one on.
type GarbageName struct {
	Point      uint64 // That point's number,
	Run        int64  // and its run count.
	Generation uint64 // As in registry.Offsite. The list says nothing of the points of another.
}

func (n GarbageName) String() string {
	return garbageFolder + fmt.Sprintf(garbageFormat, n.Point, n.Run, n.Generation)
}

// GarbageLists returns their names, oldest first.
func (f Folder) GarbageLists(ctx context.Context) (lists []GarbageName, _ error) {
	for listed, err := range f.list(ctx, garbageFolder, pageNames) {
		if err != nil {
			return nil, err
		}
		var n GarbageName
		if _, err := fmt.Sscanf(listed.Name, garbageFormat, &n.Point, &n.Run, &n.Generation); err == nil {
			lists = append(lists, n)
		}
	}
	return lists, nil
}

// WriteGarbage stores a list.
func (f Folder) WriteGarbage(ctx context.Context, name GarbageName, objects map[Object]bool) error {
	body := make([]byte, 0, len(objects)*objectBytes)
	for o := range objects {
		body = binary.LittleEndian.AppendUint64(append(body, byte(o.Kind)), uint64(o.Writer))
		body = binary.LittleEndian.AppendUint64(body, o.Seq)
	}
	return f.Write(ctx, name.String(), seal(appendFrame(nil, body)))
}

// Garbage reads a list.
func (f Folder) Garbage(ctx context.Context, name GarbageName) (objects []Object, _ error) {
	object, err := f.read(ctx, name.String())
	if err != nil {
		return nil, err
	}
	body, err := unseal(object)
	if err == nil && len(body)%objectBytes != 0 {
		err = errs.New(errs.Corrupt, "it is cut short")
	}
	if err != nil {
		return nil, f.blame(name.String(), err)
	}
	for b := range slices.Chunk(body, objectBytes) {
		objects = append(objects, Object{Kind: Kind(b[0]), Writer: ids.Incarnation(binary.LittleEndian.Uint64(b[1:])), Seq: binary.LittleEndian.Uint64(b[9:])})
	}
	return objects, nil
}
