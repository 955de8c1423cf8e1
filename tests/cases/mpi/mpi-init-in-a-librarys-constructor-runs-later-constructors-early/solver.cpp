extern int world_size;

int cells = 100 * world_size;
