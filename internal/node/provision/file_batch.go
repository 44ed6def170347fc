package provision

import (
	"bytes"
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"text/template"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// fileBatch collects the files of one call of filesystem.ReplaceFiles. Its methods read a collected file as if it were written.
type fileBatch []filesystem.File

// listDirectory returns the paths of the files in directory.
func (b *fileBatch) listDirectory(directory string) []string {
	paths := Layout(directory).listPaths("*")
	for _, file := range *b {
		if filepath.Dir(file.Path) == directory {
			paths = append(paths, file.Path)
		}
	}
	return paths
}

// addCopy keeps the mode of origin, and creates the missing parents of destination as private directories.
func (b *fileBatch) addCopy(origin, destination string) error {
	file, err := b.readFile(origin)
	if err != nil {
		return err
	}
	file.Path = destination
	*b = append(*b, file)
	return filesystem.CreateDirectory(filepath.Dir(destination), directoryMode)
}

func (b *fileBatch) readFile(path string) (filesystem.File, error) {
	if index := slices.IndexFunc(*b, func(file filesystem.File) bool { return file.Path == path }); index >= 0 {
		return (*b)[index], nil
	}
	content, readErr := os.ReadFile(path)
	info, statErr := os.Stat(path)
	if err := cmp.Or(readErr, statErr); err != nil {
		return filesystem.File{}, err
	}
	return filesystem.File{Path: path, Content: content, Mode: info.Mode()}, nil
}

func (b *fileBatch) addTemplate(path, name string, data any) error {
	var content bytes.Buffer
	err := template.Must(template.ParseFS(templateFiles, "templates/"+name)).Execute(&content, data)
	*b = append(*b, filesystem.File{Path: path, Content: content.Bytes(), Mode: publicFileMode})
	return err
}

func renderTemplate(path, name string, data any) error {
	var files fileBatch
	if err := files.addTemplate(path, name, data); err != nil {
		return err
	}
	return filesystem.ReplaceFiles(files...)
}
