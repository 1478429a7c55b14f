// products_petsc MATRIX REPEATS TRANSPOSED: prints the seconds for one product with a vector of
// ones, and the norm of the result. MATRIX is in PETSc's binary format.
#include <petscmat.h>

#include <cstdlib>

int main(int argc, char** argv) {
  PetscCall(PetscInitialize(&argc, &argv, nullptr, nullptr));
  const int repeats = std::atoi(argv[2]);
  const bool transposed = std::atoi(argv[3]);

  PetscViewer file;
  Mat matrix;
  PetscCall(PetscViewerBinaryOpen(PETSC_COMM_WORLD, argv[1], FILE_MODE_READ, &file));
  PetscCall(MatCreate(PETSC_COMM_WORLD, &matrix));
  PetscCall(MatSetType(matrix, MATAIJ));
  PetscCall(MatLoad(matrix, file));

  Vec x, y;
  PetscCall(transposed ? MatCreateVecs(matrix, &y, &x) : MatCreateVecs(matrix, &x, &y));
  PetscCall(VecSet(x, 1));
  const auto multiply = transposed ? MatMultTranspose : MatMult;
  PetscCall(multiply(matrix, x, y));

  MPI_Barrier(PETSC_COMM_WORLD);
  const double start = MPI_Wtime();
  for (int i = 0; i < repeats; ++i) PetscCall(multiply(matrix, x, y));
  PetscReal norm;
  PetscCall(VecNorm(y, NORM_2, &norm));
  PetscCall(PetscPrintf(PETSC_COMM_WORLD, "%.9e %.17e\n", (MPI_Wtime() - start) / repeats, norm));
  return PetscFinalize();
}
